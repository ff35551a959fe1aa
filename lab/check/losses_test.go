package check

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// idleToy does no extra work, for the reason "throttled".
func idleToy(t *testing.T, fields string) *toy {
	t.Helper()
	y := newToy(t, "schema: 1\nname: toy\nduration_s: 6\nwarmup_s: 2\ntraffic: {load: 0.4}\n"+fields, 25, 0, raw.Simulated)
	y.treated, y.works = slices.Clone(y.control), nil
	y.each(0, 6, func(_ int, r *raw.Request) { r.Reason = "throttled" })
	return y
}

// fill keeps a pool's hosts busy for the whole run, with work for no request.
func (y *toy) fill(pool scenario.Pool) {
	for _, host := range y.fleet.Pool(pool) {
		for at := time.Duration(0); at < 7*time.Second; at += 100 * ms {
			y.works = append(y.works, raw.Work{Request: math.MaxUint64, Host: host, Plan: scenario.Heavy, Stage: scenario.StageHeavy, Start: at, CPU: 100 * ms})
		}
	}
}

func total(l report.Losses) (sum float64) {
	for _, share := range l {
		sum += float64(share)
	}
	return sum
}

func TestLossesAccountForAllOfTheOraclesValue(t *testing.T) {
	for _, fields := range []string{"", "service: {deep_cap: 0.01}", "service: {fan_out: all, batch: {max: 4, fixed_ms: 2}}", "events: [{at_s: 3.5, kind: budget, share: 0.3}]"} {
		r := judge(t, idleToy(t, fields))
		// The causes are each measured, so "other" is left with nothing.
		if l := r.Losses; math.Abs(total(l)-1) > 1e-9 || math.Abs(float64(l["other"])) > 1e-4 || l["request_throttled"] < 0.1 || l["idle_replicas"] < 0.05 {
			t.Errorf("%s: %v", fields, l)
		}
		if capped := fields == "service: {deep_cap: 0.01}"; (r.Losses["unused_cap"] > 0.005) != capped {
			t.Errorf("%s: %v", fields, r.Losses)
		}
	}
	idle, busy := idleToy(t, ""), idleToy(t, "")
	busy.fill(scenario.Opportunistic)
	if was, is := judge(t, idle).Losses, judge(t, busy).Losses; math.Abs(float64(is["wasted_replicas"]-was["idle_replicas"])) > 1e-6 || math.Abs(float64(is["idle_replicas"])) > 1e-6 {
		t.Errorf("idle replicas lose %v, and ones that work in vain %v", was, is)
	}
}

func TestABrokenPromiseLosesWhatWasDelivered(t *testing.T) {
	y := newToy(t, "{schema: 1, name: toy, duration_s: 6, warmup_s: 1.5, traffic: {load: 0.4}}", 25, 0, raw.Simulated)
	kept := judge(t, y)
	y.first(raw.Baseline).Status = "lost"
	broken := judge(t, y)
	if kept.Harvest == 0 || math.Abs(total(kept.Losses)+float64(kept.Harvest)-1) > 1e-9 || kept.Losses["broken_promise"] != 0 ||
		math.Abs(total(broken.Losses)-1) > 1e-9 || broken.Losses["broken_promise"] != kept.Harvest {
		t.Errorf("harvest %v with %v; broken, %v", kept.Harvest, kept.Losses, broken.Losses)
	}
}

func TestRefusalsCountOnlyWhileCoresAreIdle(t *testing.T) {
	y := idleToy(t, "")
	r := judge(t, y)
	if got := r.Refusals; r.IdleWhileRefusing < 0.9 || len(got) != 1 || got[0].Reason != "throttled" || got[0].Share != 1 || got[0].IdleTogether < 0.2 || got[0].IdleTogether > 0.95 {
		t.Errorf("on idle hosts: %v, %+v", r.IdleWhileRefusing, got)
	}
	y.fill(scenario.Opportunistic)
	deepOnly := judge(t, y).Refusals[0]
	y.fill(scenario.Feature)
	if full := judge(t, y).IdleWhileRefusing; deepOnly.Idle < 0.3 || deepOnly.IdleTogether >= r.Refusals[0].IdleTogether || full != 0 {
		t.Errorf("with busy replicas: %+v; with busy shards too: %v", deepOnly, full)
	}
	for _, fields := range []string{"segments: {all: {share: 1, users: 1, deadline_ms: 1, uplift: {heavy: 1, deep: 1}}}", "events: [{at_s: 0, kind: stall, target: [opportunistic, feature]}]"} {
		if r := judge(t, idleToy(t, fields)); r.IdleWhileRefusing > 0.001 {
			t.Errorf("%s: %v", fields, r.IdleWhileRefusing)
		}
	}
}

func TestAddedCoresLeaveOutThePlansWorkAndTheControls(t *testing.T) {
	y := idleToy(t, "")
	y.fill(scenario.Opportunistic)
	pair := y.pair()
	clocks := func(cores map[string]float64) raw.Rows[raw.NodeSample] {
		var samples []raw.NodeSample
		for node, rate := range cores {
			for at := time.Duration(0); at <= 6*time.Second; at += time.Second {
				samples = append(samples, raw.NodeSample{At: at, Node: node, CPU: time.Duration(rate * float64(at))})
			}
		}
		return raw.Slice(samples)
	}
	pair.Control.NodeSamples = clocks(map[string]float64{"clients-0": 1, "relay-0": 0.1, "serving-0": 0.5, "opportunistic-0": 0.01, "proxy-20": 0.1, "neighbor-0": 0.1})
	pair.Treated.NodeSamples = clocks(map[string]float64{"clients-0": 1.5, "relay-0": 0.3, "serving-0": 0.6, "opportunistic-0": 1.05, "proxy-20": 0.2, "neighbor-0": 0.9})
	var j Judge
	if err := j.Add(pair); err != nil {
		t.Fatal(err)
	}
	c := j.Report().Cost
	got := []report.Number{c.AddedBy.Servers, c.AddedBy.FrontEnds, c.AddedBy.Sidecars, c.AddedBy.Gates, c.AddedCores, c.DeliveredCores}
	if !slices.EqualFunc(got, []float64{0.3, 0.5, 0.2, 0.14, 1.14, 0}, func(a report.Number, b float64) bool { return math.Abs(float64(a)-b) < 1e-6 }) {
		t.Errorf("%v", got)
	}
}

func TestInterleavedFailuresAreTestedOverCouplesOfSlices(t *testing.T) {
	sound := newToy(t, "{schema: 1, name: toy, duration_s: 14, traffic: {burst: {factor: 1}}}", 25, 0, raw.Simulated)
	failing := func(on, off []int) *report.InterleavedFailures {
		y := sound.clone()
		for seconds, rows := range map[*[]int][]raw.Request{&on: y.treated, &off: y.control} {
			for _, s := range *seconds {
				at := time.Duration(s)*time.Second + 500*ms
				i := slices.IndexFunc(rows, func(r raw.Request) bool { return r.Scheduled > at && r.Status == raw.OK })
				rows[i].Status = "timeout"
			}
		}
		var j Judge
		if err := j.Add(interleavedPair(y)); err != nil {
			t.Fatal(err)
		}
		return j.Report().Failures.Interleaved
	}
	if f := failing([]int{0, 3, 4, 7, 8, 11}, nil); !f.Worse || f.On != 6 || f.Off != 0 || f.Couples != 7 || math.Abs(float64(f.Chance)-1./64) > 1e-9 {
		t.Errorf("more in six couples: %v", f)
	}
	if f := failing([]int{0, 3, 4, 7, 8, 11}, []int{1}); f.Worse || f.MoreOn != 5 || f.MoreOff != 0 {
		t.Errorf("more in five: %v", f)
	}
	if f := failing(slices.Repeat([]int{5}, 50), []int{9}); f.Worse || f.On != 50 || f.MoreOff != 1 {
		t.Errorf("many in one: %v", f)
	}
}
