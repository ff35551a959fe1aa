package check

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestCostsAreThoseThatWerePlanted(t *testing.T) {
	y := newToy(t, story, 25, 0, raw.Simulated)
	y.each(0, 24, func(i int, _ *raw.Request) {
		if i%16 == 2 {
			y.attempt(i, scenario.Deep)
		}
	})
	pair := y.pair()
	record := func(run *raw.Recording, rows []raw.Request, clientCores float64) {
		messages := map[raw.Traffic]int{}
		for _, r := range rows {
			n := 6
			if r.Label == raw.Enhanced {
				n += map[scenario.Plan]int{scenario.Heavy: 4, scenario.Deep: 28}[r.Plan]
			} else if r.Plan != scenario.Baseline {
				n += 9
			}
			messages[raw.Traffic{From: (r.Scheduled + r.Latency/2).Truncate(raw.TrafficStep), Client: r.Client}] += n
		}
		var traffic []raw.Traffic
		for step, n := range messages {
			step.Messages = n + 4 // for the lease
			traffic = append(traffic, step)
		}
		var samples []raw.NodeSample
		for at := time.Duration(0); at <= 24*time.Second; at += 2 * time.Second {
			for node, cores := range map[string]float64{"clients-0": clientCores, "clients-1": clientCores, "relay-0": 0.25, "ledger-2": 0.5, "serving-0": 1} {
				samples = append(samples, raw.NodeSample{At: at, Node: node, CPU: time.Duration(cores * float64(at))})
			}
		}
		run.Traffics, run.NodeSamples = raw.Slice(traffic), raw.Slice(samples)
		run.RoundTrips = raw.Slice([]raw.RoundTrip{{Took: 2 * ms}, {Took: 3 * ms}, {Took: 90 * ms}})
	}
	record(pair.Control, y.control, 0.2)
	record(pair.Treated, y.treated, 0.3)
	var j Judge
	if err := j.Add(pair); err != nil {
		t.Fatal(err)
	}
	r := j.Report()
	near := func(got, want, within report.Number) bool { return math.Abs(float64(got-want)) <= float64(within) }
	c := r.Cost
	if !near(c.FrontEndCPURatio, 1.5, 1e-6) || !near(c.ControlPlaneCores, 0.75, 1e-6) || r.RoundTrip.TreatedMs != 3 ||
		len(c.FrontEndMessages) != 2 || !near(c.FrontEndMessages["heavy"], 4, 0.1) || !near(c.FrontEndMessages["deep"], 28, 0.1) {
		t.Errorf("%v; round trip %v", c, r.RoundTrip)
	}
}
