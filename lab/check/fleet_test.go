package check

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// zoned has a large zone, a zone with a fortieth of the requests, and another service that fails for a while.
const zoned = `
schema: 1
name: zoned
seed: 7
duration_s: 20
warmup_s: 2
fleet:
  zones: {large: {}, small: {load: 0.025}}
service: {shards: 2}
others:
  reports: {rate: 0.1, latency_ms: 30}
groups:
  pair: {pool: feature, count: 1, zone: large}
events:
  - {at_s: 5, kind: other, name: reports, probability: 1, for_s: 2}
`

// newZoned has latencies that differ little, so that harm in the small zone can stay under the whole's limit.
func newZoned(t *testing.T, expect string) *toy {
	y := newToy(t, zoned+"expect: {"+expect+"}", 50, 0, raw.Simulated)
	for i := range y.requests {
		took := 90*ms - time.Duration(y.zoneOf(i))*55*ms + time.Duration(i%100)*10*time.Microsecond
		y.control[i].Latency, y.treated[i].Latency = took, took
	}
	return y
}

func (y *toy) zoneOf(i int) int { return y.fleet.ClientZone(y.requests[i].Client) }

// slowSmallZone doubles the latency of every nth request of the small zone between two times.
func (y *toy) slowSmallZone(from, to float64, nth int) *toy {
	seen := 0
	y.each(from, to, func(i int, row *raw.Request) {
		if seen += y.zoneOf(i); y.zoneOf(i) == 1 && seen%nth == 0 {
			row.Latency *= 2
		}
	})
	return y
}

func TestHarmInOneZone(t *testing.T) {
	slowtest.Sweep(t)
	const eachZone = "latency_slices: [each_zone]"
	if r := judge(t, newZoned(t, eachZone)); r.Verdict != report.Pass || r.Latency.BrokenS != 0 {
		t.Fatalf("a sound system: %v", r.Evidence)
	}
	r := judge(t, newZoned(t, eachZone).slowSmallZone(8, 12, 1))
	if r.Promises[report.Latency] != report.Broken || !strings.Contains(r.Evidence[report.Latency], "zone small") {
		t.Errorf("with each_zone: %v", r.Evidence[report.Latency])
	}
	r = judge(t, newZoned(t, "").slowSmallZone(8, 12, 1))
	if r.Verdict != report.Pass || r.Latency.BrokenS != 0 || r.Zones[0].WorstWindow != 1 || r.Zones[1].WorstWindow < 1.9 {
		t.Errorf("without each_zone, it must only show in the figures: %v, %+v", r.Evidence, r.Zones)
	}
}

// The small zone has about 110 requests in the second after the event, over three pairs. Nine
// slow ones would break that window, and are within chance once it has been widened.
func TestThinWindowsAreWidened(t *testing.T) {
	slowtest.Sweep(t)
	var toys []*toy
	for pair := range 3 {
		y := newToy(t, zoned+"expect: {latency_slices: [each_zone]}", 50, pair, raw.Simulated)
		y.treated, y.works = slices.Clone(y.control), nil
		slowed := 0
		y.each(5, 6, func(i int, row *raw.Request) {
			if y.zoneOf(i) == 1 && slowed < 3 {
				row.Latency, slowed = 900*ms, slowed+1
			}
		})
		toys = append(toys, y)
	}
	var j Judge
	for _, y := range toys {
		if err := j.Add(y.pair()); err != nil {
			t.Fatal(err)
		}
	}
	tests, _ := j.runTests(j.latencies(), false)
	for _, test := range testsOf(tests, j.pairs[0].latency.sliceOf(filter{zone: "small"}))[1:] {
		g := test.gates[0]
		if g.Requests < leastWindow || g.Requests > leastWindow+20 || g.Status == report.Broken {
			t.Errorf("%v", g)
		}
		// 1,000 requests span about 9 s here.
		if middle := test.parts[0].begins/2 + test.parts[0].ends/2; middle < 9*time.Second && g.Over < 9 || middle > 12*time.Second && g.Over >= 9 {
			t.Errorf("not widened evenly: %v", g)
		}
	}
}

func TestHarmToAnotherService(t *testing.T) {
	slowtest.Sweep(t)
	firstAfter := func(y *toy, at time.Duration) int {
		return slices.IndexFunc(y.others[1], func(o raw.Other) bool { return o.Scheduled >= at })
	}
	slow := func(y *toy) {
		for i := range y.others[1] {
			y.others[1][i].Latency += y.others[1][i].Latency / 4
		}
	}
	for _, c := range []struct {
		name, expect string
		harm         func(*toy)
		breaks       report.Promise
	}{
		{"only injected failures", "latency_slices: [reports]", func(*toy) {}, ""},
		{"an error", "", func(y *toy) { y.others[1][0].Status = "refused" }, report.NoFailures},
		{"no reply", "", func(y *toy) { y.others[1] = y.others[1][1:] }, report.NoFailures},
		{"an error in both halves", "", func(y *toy) { y.others[0][0].Status, y.others[1][0].Status = "refused", "refused" }, ""},
		{"an error in place of an injected one", "", func(y *toy) {
			y.others[1][0].Status, y.others[1][firstAfter(y, 5*time.Second)].Status = "refused", raw.OK
		}, report.NoFailures},
		{"slower, and named", "latency_slices: [reports]", slow, report.Latency},
		{"slower, and not named", "", slow, ""},
		{"a slower median", "latency_slices: [reports]", func(y *toy) {
			for i := range y.others[1] {
				y.others[1][i].Latency = max(y.others[1][i].Latency, 35*ms)
			}
		}, report.Latency},
	} {
		y := newZoned(t, c.expect)
		c.harm(y)
		r := judge(t, y)
		for _, promise := range []report.Promise{report.Latency, report.NoFailures} {
			if want := map[bool]report.Status{true: report.Broken, false: report.Hold}[promise == c.breaks]; r.Promises[promise] != want {
				t.Errorf("%s: %s is %s: %s", c.name, promise, r.Promises[promise], r.Evidence[promise])
			}
		}
		if r.Requests != len(y.requests) || r.Failures.Treated != 0 || r.Others[0].Injected == 0 {
			t.Errorf("%s: %d requests, %+v, %+v", c.name, r.Requests, r.Failures, r.Others)
		}
	}
}

func values(r *report.Report) (all []report.Number) {
	for _, c := range r.Checks {
		all = append(all, c.Value)
	}
	return all
}

func TestBrokenSeconds(t *testing.T) {
	slowtest.Sweep(t)
	y := newZoned(t, `harvest_min: 0.1, checks: [
  {metric: broken_s, window_s: [0, 20], max: 6}, {metric: broken_s, window_s: [8, 20], max: 6},
  {metric: broken_s, window_s: [0, 20], zone: small, max: 6}, {metric: harvest, window_s: [2, 20], max: 0}]`)
	y.each(10, 12, func(i int, row *raw.Request) { row.Latency *= time.Duration(2 - y.zoneOf(i)) })
	r := judge(t, y)
	if !slices.Equal(values(r), []report.Number{6, 4, 0, 0}) || r.Latency.BrokenS != 6 {
		t.Errorf("got %v and %d", values(r), r.Latency.BrokenS)
	}
	if r.ExitCode() != 1 || r.Harvest != 0 || r.Expectations != report.Met {
		t.Errorf("the verdict must stand, and harvest_min be met: %s, %v", r.Verdict, r.Misses)
	}
	y.each(12, 13, func(_ int, row *raw.Request) { row.Latency *= 2 })
	if r := judge(t, y); r.Checks[0].OK {
		t.Errorf("a longer harm passed: %v", values(r))
	}
	thin := newZoned(t, "latency_slices: [each_zone], harvest_min: 0.1").slowSmallZone(0, 20, 10)
	if r := judge(t, thin); r.Latency.BrokenS != 16 || r.Expectations != report.Missed {
		t.Errorf("in a slice, and with no such check: %d s, %v", r.Latency.BrokenS, r.Misses)
	}
}

func TestFailuresOfTheTreatedHalfAlone(t *testing.T) {
	y := newZoned(t, "checks: [{metric: failures, window_s: [0, 20], max: 0}, {metric: failures, window_s: [1, 20], max: 0}]")
	y.control[2].Status, y.control[3].Status = "refused", "refused"
	y.treated[3].Status, y.treated[5].Status = "refused", "refused"
	if r := judge(t, y); !slices.Equal(values(r), []report.Number{1, 0}) || r.ExitCode() != 4 || r.Failures.OnlyTreated != 1 {
		t.Errorf("got %v, %+v, %s", values(r), r.Failures, r.Verdict)
	}
}

func TestSharesOfBytes(t *testing.T) {
	y := newZoned(t, `checks: [
  {metric: cross_zone_share, window_s: [2, 10], max: 0.05}, {metric: cross_zone_share, window_s: [10, 20], zone: small, max: 0.05},
  {metric: relay_bytes_share, window_s: [2, 20], plan: deep, max: 0.3}, {metric: relay_bytes_share, window_s: [2, 20], plan: heavy, max: 0.3}]`)
	var all, crossed float64
	y.each(0, 20, func(i int, row *raw.Request) {
		if row.Plan == scenario.Baseline {
			return
		}
		p := raw.Payload{Request: row.ID, Plan: row.Plan, Bytes: 1000, Relayed: map[scenario.Plan]int{scenario.Heavy: 1000, scenario.Deep: 250}[row.Plan]}
		if y.zoneOf(i) == 1 && row.Scheduled >= 10*time.Second {
			p.CrossZone = 500
		}
		if y.payloads = append(y.payloads, p); row.Scheduled >= 2*time.Second {
			all, crossed = all+1000, crossed+float64(p.CrossZone)
		}
	})
	r := judge(t, y)
	if !slices.Equal(values(r), []report.Number{0, 0.5, 0.25, 1}) || len(r.Misses) != 2 || float64(r.Cost.CrossZoneShare) != crossed/all || r.Zones[0].CrossZoneShare != 0 {
		t.Errorf("got %v, %+v", values(r), r.Cost)
	}
	if y.payloads = nil; len(judge(t, y).Misses) != 4 {
		t.Error("a run that logs no bytes met a check on them")
	}
}

func TestHarvestByZone(t *testing.T) {
	y := newZoned(t, "checks: [{metric: harvest, window_s: [2, 20], zone: large, min: 0.1}, {metric: coverage, window_s: [2, 20], zone: small, min: 0.1}]")
	y.each(0, 20, func(i int, row *raw.Request) {
		if y.zoneOf(i) == 1 {
			row.Label = raw.Baseline
		}
	})
	r := judge(t, y)
	if !r.Checks[0].OK || r.Checks[1].OK || r.Zones[0].Harvest != r.Checks[0].Value || r.Zones[0].Harvest <= r.Harvest || r.Zones[1].Harvest != 0 {
		t.Errorf("got %v of %v, %+v", values(r), r.Harvest, r.Zones)
	}
}

func TestARequestBelongsToTheHostsThatItsBaselineUsed(t *testing.T) {
	slowtest.Sweep(t)
	const attempts = "expect: {checks: [{metric: attempts, window_s: [0, 20], group: pair, min: 0}, {metric: attempts, window_s: [0, 20], zone: large, min: 0}]}"
	share := func(y *toy) float64 { v := values(judge(t, y)); return float64(v[0] / v[1]) }
	// The large zone has two shards of two hosts.
	y := newToy(t, zoned+attempts, 50, 0, raw.Simulated)
	if got := share(y); math.Abs(got-0.25) > 0.02 {
		t.Errorf("one host of four has %v of the requests", got)
	}
	if got := share(newToy(t, strings.Replace(zoned, "shards: 2", "shards: 2, fan_out: all", 1)+attempts, 50, 0, raw.Simulated)); math.Abs(got-0.5) > 0.02 {
		t.Errorf("with a fan-out it has %v", got)
	}
	y.each(0, 20, func(i int, row *raw.Request) {
		if y.zoneOf(i) == 0 {
			row.Hosts = row.Hosts.With(0).With(y.fleet.Members["pair"].Hosts[0])
		}
	})
	if got := share(y); got != 1 {
		t.Errorf("with every request routed to it, it has %v", got)
	}
}

func TestCallsToEachShardAreNotCopies(t *testing.T) {
	slowtest.Sweep(t)
	y := newToy(t, strings.Replace(zoned, "shards: 2", "shards: 2, fan_out: all", 1), 50, 0, raw.Simulated)
	for _, w := range y.works {
		for _, hosts := range y.fleet.Zones[0].Shards {
			w.Stage, w.Host, w.Part = scenario.StageFeature, hosts[0], 1
			y.works = append(y.works, w)
		}
	}
	if r := judge(t, y); r.WastedShare != 0 {
		t.Errorf("%v was wasted", r.WastedShare)
	}
	if y.works = append(y.works, y.works[len(y.works)-1]); judge(t, y).WastedShare == 0 {
		t.Error("a second call to one shard was not wasted")
	}
}

func TestGuardsAreJoinedIntoStretches(t *testing.T) {
	y := newZoned(t, "")
	for _, second := range []time.Duration{9, 3, 8, 10} {
		y.guards = append(y.guards, raw.Guard{At: second*time.Second + 500*ms, Name: "cut", Plan: "deep", Where: "cell 1", Evidence: second.String()})
	}
	want := []report.Guard{{Name: "cut", Plan: "deep", Where: "cell 1", FromS: 8, ToS: 11, Evidence: "8ns"}, {Name: "cut", Plan: "deep", Where: "cell 1", FromS: 3, ToS: 4, Evidence: "3ns"}}
	r := judge(t, y)
	var page, text strings.Builder
	if err := r.WriteHTML(&page); err != nil || r.WriteText(&text) != nil || !slices.Equal(r.Guards, want) {
		t.Fatalf("got %+v, %v", r.Guards, err)
	}
	for _, shown := range []string{"deep in cell 1", "small", "reports"} {
		if !strings.Contains(page.String(), shown) || !strings.Contains(text.String(), shown) {
			t.Errorf("%q is not shown", shown)
		}
	}
}

func TestAnotherServicesSliceIsNoRepeatedHarm(t *testing.T) {
	var j Judge
	if err := j.Add(newZoned(t, "latency_slices: [reports, each_zone]").pair()); err != nil {
		t.Fatal(err)
	}
	if found := j.pattern(false); found.repeat != "" || found.pooled != report.Hold {
		t.Errorf("got %+v", found)
	}
}

func TestDecayIsNotBlamedOnAStore(t *testing.T) {
	for _, c := range []struct {
		hosts, cutOff string
		want          report.Status
	}{{"gated", "feature", report.Broken}, {"store", "feature", report.NotExercised}, {"store", "clients", report.Broken}} {
		y := newToy(t, "{schema: 1, name: cut, duration_s: 9, traffic: {load: 0.1}, service: {feature_hosts: "+c.hosts+
			"}, events: [{at_s: 1, kind: partition, from: ["+c.cutOff+"], to: [controller]}]}", 25, 0, raw.Simulated)
		y.attempt(len(y.requests)-50, scenario.Deep)
		last := &y.works[len(y.works)-1]
		last.Stage, last.Host = scenario.StageFeature, y.fleet.Pool(scenario.Feature)[0]
		if got := judge(t, y).Promises[report.Decay]; got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
