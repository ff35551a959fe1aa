package oracle

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lab/trace"
)

// sampledValue is the oracle's value of every fifth second of a built-in scenario, with a p99 of 55 ms.
func sampledValue(t *testing.T, name string) (value float64) {
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	f, err := s.Size(scenario.Shape{Hosts: scenario.StandardHosts}, s.Seed)
	if err != nil {
		t.Fatal(err)
	}
	timeline := f.Timeline(nil)
	tr, seconds := trace.New(f, timeline), map[time.Duration][]Request{}
	stream := tr.Stream(f.Cells[0].Clients)
	for id, at, more := stream.NextArrival(); more; id, at, more = stream.NextArrival() {
		if from := at.Truncate(time.Second); from%(5*time.Second) == 0 {
			r := tr.Request(id, at)
			seconds[from] = append(seconds[from], Request{At: at, Deadline: r.Deadline, Client: r.Client, Shard: r.Shard, Size: r.Size, Values: tr.TrueValues(&r)})
		}
	}
	o := New(f, timeline, 55*time.Millisecond)
	for from, requests := range seconds {
		value += o.Solve(from, requests, nil).Value
	}
	return value
}

// The values are those of version 0.3. Harvests of different versions can be compared only while they hold.
func TestScenariosKeepTheirOraclesValues(t *testing.T) {
	for name, want := range map[string]float64{
		"bottleneck-shift":   37903.79,
		"controller-loss":    32875.41,
		"deep-rich":          29430.83,
		"dispatcher-faults":  42764.72,
		"gray-failures":      31247.61,
		"ledger-faults":      35947.95,
		"mass-reclaim":       31645.81,
		"mass-stall":         23020.28,
		"moving-tail":        35470.65,
		"off-peak":           22727.45,
		"steady":             24711.90,
		"synchronized-raise": 28117.24,
		"thin-traffic":       3985.07,
		"tight-cap":          16113.29,
		"value-drift":        47204.95,
	} {
		if got := sampledValue(t, name); math.Abs(got-want) > want/10_000 {
			t.Errorf("%q: %.2f, want %.2f", name, got, want)
		}
	}
}
