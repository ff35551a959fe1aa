package trace

import (
	"math"
	"slices"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"

	"github.com/lanternfeed/ebb/lab/scenario"
)

func newTrace(t testing.TB, fields string, hosts int) *Trace {
	t.Helper()
	s, err := scenario.Parse([]byte("schema: 1\nname: test\nduration_s: 20\n" + fields))
	if err != nil {
		t.Fatal(err)
	}
	f, err := s.Size(scenario.Shape{Hosts: hosts}, 5)
	if err != nil {
		t.Fatal(err)
	}
	return New(f, f.Timeline(nil))
}

func near(t *testing.T, what string, got, want, slack float64) {
	t.Helper()
	if !(math.Abs(got-want) <= slack) {
		t.Errorf("%s is %.4g, want %v within %v", what, got, want, slack)
	}
}

func share(requests []Request, from, to time.Duration, test func(r *Request) bool) float64 {
	var all, some float64
	for i := range requests {
		if r := &requests[i]; from*time.Second <= r.At && r.At < to*time.Second {
			if all++; test(r) {
				some++
			}
		}
	}
	return some / all
}

func TestAnyClientsCanBeMadeApart(t *testing.T) {
	tr := newTrace(t, "traffic: {load: 0.2, idle_clients: 1, burst: {factor: 2, mean_on_s: 1, mean_off_s: 1}}", 50)
	all := slices.Collect(tr.All())
	if !slices.IsSortedFunc(all, func(a, b Request) int { return int(a.At - b.At) }) {
		t.Error("requests are out of order")
	}
	for c, cell := range tr.fleet.Cells {
		want := slices.DeleteFunc(slices.Clone(all), func(r Request) bool { return tr.fleet.ClientCell(r.Client) != c })
		if !slices.Equal(slices.Collect(tr.Requests(cell.Clients)), want) {
			t.Errorf("cell %d alone has other requests", c)
		}
		near(t, "a cell's share", float64(len(want))/float64(len(all)), 0.5, 0.02)
	}
	if r := all[99]; tr.Request(r.ID, r.At) != r {
		t.Error("a request does not follow from its ID and time")
	}
}

func TestRateFollowsLoadAndBursts(t *testing.T) {
	tr := newTrace(t, "traffic: {load: [[5, 0.2], [15, 0.6]], burst: {factor: 3, mean_on_s: 0.1, mean_off_s: 0.3}}", 25)
	var got, want [20]float64
	for r := range tr.All() {
		got[r.At/time.Second]++
	}
	var bursting float64
	for at := time.Duration(0); at < 20*time.Second; at += time.Millisecond {
		want[at/time.Second] += tr.Rate(at) / 1000
		bursting += (tr.Rate(at)/1500/tr.scenario.Traffic.Load.At(at) - 1) / 2 / 20_000
	}
	for s := range got {
		near(t, "a second's requests", got[s], want[s], 4*math.Sqrt(want[s]))
	}
	near(t, "the share of time in bursts", bursting, 0.25, 0.1)
}

func TestDistributions(t *testing.T) {
	tr := newTrace(t, `
segments:
  few: {share: [[10, 0.8], [10, 0.2]], users: 0.001, user_sigma: 1.5, deadline_ms: 40, outcome_base: 9, uplift: {heavy: [[0, 2], [1, -2]], deep: 1}}
  many: {share: [[10, 0.2], [10, 0.8]], users: 0.999, deadline_ms: 100, outcome_base: 9, uplift: {heavy: 2, deep: 1}}
value: {duplicate: 0.05, missing: 0.1}
`, 25)
	all := slices.Collect(tr.All())
	near(t, "few's share at first", share(all, 0, 10, func(r *Request) bool { return r.Segment == 0 }), 0.8, 0.02)
	near(t, "few's share later", share(all, 10, 20, func(r *Request) bool { return r.Segment == 0 }), 0.2, 0.02)
	// A lognormal's top tenth has 1 - Phi(1.28 - sigma) of the weight.
	near(t, "the busiest tenth of few", share(all, 0, 10, func(r *Request) bool { return r.User >= 36_000 && r.User < 40_000 })/0.8, 0.586, 0.03)

	var sizes, logSizes, logFactors, heavyNoise, deepNoise, residuals []float64
	var copies [3]float64
	for i := range all {
		r := &all[i]
		values, outcome := tr.TrueValues(r), tr.Outcome(r, scenario.Heavy)
		factor := values[scenario.Deep]
		sizes, logSizes = append(sizes, r.Size), append(logSizes, math.Log(r.Size))
		heavyNoise, deepNoise = append(heavyNoise, math.Log(r.Hints[scenario.Heavy]/2/factor)), append(deepNoise, math.Log(r.Hints[scenario.Deep]/factor))
		residuals = append(residuals, outcome.Value-9*factor-values[scenario.Heavy])
		copies[outcome.Copies] += 1 / float64(len(all))
		if r.Segment == 1 {
			logFactors = append(logFactors, math.Log(factor))
		} else if r.At > time.Second && values[scenario.Heavy] != -2*factor || r.Deadline != 40*time.Millisecond {
			t.Fatalf("%+v has the values %v", r, values)
		}
		if outcome.Delay < 500*time.Millisecond || outcome.Delay > 3*time.Second {
			t.Fatalf("outcome %+v", outcome)
		}
	}
	near(t, "mean size", stat.Mean(sizes, nil), 1, 0.01)
	near(t, "size_sigma", stat.StdDev(logSizes, nil), 0.45, 0.01)
	near(t, "user_sigma", stat.StdDev(logFactors, nil), 0.6, 0.02)
	near(t, "hint_sigma, around the value at time 0", stat.StdDev(heavyNoise, nil), 0.45, 0.01)
	near(t, "the correlation of two hints' noise", stat.Correlation(heavyNoise, deepNoise, nil), 0, 0.02)
	near(t, "mean outcome noise", stat.Mean(residuals, nil), 0, 0.06)
	near(t, "outcome_noise_sd", stat.StdDev(residuals, nil), 3, 0.05)
	near(t, "missing", copies[0], 0.1, 0.01)
	near(t, "duplicate", copies[2]/0.9, 0.05, 0.01)
}

const hotStory = `
groups:
  busy: {pool: clients, fraction: 0.06}
  top: {pool: feature, fraction: 0.25}
  west: {pool: serving, fraction: 0.25}
events:
  - {at_s: 10, kind: hot, target: [busy], share: 0.3, trigger: {when: attempts_rise, by: 1}}
  - {at_s: 10, kind: hot, target: [top], share: 0.45}
  - {at_s: 10, kind: hot, target: [west], share: 0.4}
`

func TestHotGroupsGetTheirShare(t *testing.T) {
	tr := newTrace(t, hotStory, 50)
	all, members := slices.Collect(tr.All()), tr.fleet.Members
	on := func(group string, stage scenario.Stage) func(*Request) bool {
		return func(r *Request) bool { return members[group].HasHost(tr.Host(r, stage, 0)) }
	}
	near(t, "busy", share(all, 10, 20, func(r *Request) bool { return members["busy"].HasClient(r.Client) }), 0.3, 0.01)
	near(t, "top before", share(all, 0, 10, on("top", scenario.StageFeature)), 0.25, 0.01)
	near(t, "top", share(all, 10, 20, on("top", scenario.StageFeature)), 0.45, 0.01)
	near(t, "west before", share(all, 0, 10, on("west", scenario.StageUpstream)), 0.25, 0.01)
	near(t, "west", share(all, 10, 20, on("west", scenario.StageLight)), 0.4, 0.01)
	near(t, "the share of requests in the hot half", share(all, 0, 20, func(r *Request) bool { return r.At >= 10*time.Second }), 0.5, 0.01)
}

func TestSwitchingAtATriggerGivesTheTriggeredTrace(t *testing.T) {
	planned := newTrace(t, hotStory, 10)
	fired := New(planned.fleet, planned.fleet.Timeline(scenario.Triggered{0: 4 * time.Second}))
	stream := planned.Stream(planned.fleet.Cells[0].Clients)
	var got []Request
	for r, ok := stream.Next(); ok; r, ok = stream.Next() {
		if got = append(got, r); r.At > 3900*time.Millisecond {
			stream.Switch(fired)
		}
	}
	if !slices.Equal(got, slices.Collect(fired.All())) || slices.Equal(got, slices.Collect(planned.All())) {
		t.Error("the switched stream is not the triggered trace")
	}
}

func BenchmarkNext(b *testing.B) {
	tr := newTrace(b, "", 3000)
	stream := tr.Stream(tr.fleet.Cells[0].Clients)
	for b.Loop() {
		if _, ok := stream.Next(); !ok {
			stream = tr.Stream(tr.fleet.Cells[0].Clients)
		}
	}
}
