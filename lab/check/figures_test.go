package check

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func near(t *testing.T, what string, got report.Number, want, slack float64) {
	t.Helper()
	if !(math.Abs(float64(got)-want) <= slack) {
		t.Errorf("%s is %v, want %v within %v", what, got, want, slack)
	}
}

// With capacity to spare, the oracle gives every request its best plan, so
// harvest can be worked out by hand.
func TestHarvestIsSignedValueOverTheOracles(t *testing.T) {
	y := newToy(t, `
schema: 1
name: idle
duration_s: 6
warmup_s: 1.5
traffic: {load: 0.05, size_sigma: 0}
segments:
  all: {share: 1, users: 1, deadline_ms: 100, uplift: {heavy: 2, deep: -1}}
`, 25, 0, raw.Simulated)
	var delivered, best float64
	y.each(1.5, 6, func(i int, r *raw.Request) {
		values := y.trace.TrueValues(&y.requests[i])
		r.TrueValue = 1e6 // a claim, which must be ignored
		delivered, best = delivered+values[r.Plan], best+values[scenario.Heavy]
	})
	near(t, "harvest", judge(t, y).Harvest, delivered/best, 1e-5)
}

func TestMetrics(t *testing.T) {
	y := newToy(t, story+`
expect:
  harvest_min: 0.99
  promises: {decay: hold}
  checks:
    - {metric: attempts, window_s: [5, 7], plan: heavy, max: 0}
    - {metric: attempt_ratio, window_s: [5, 7], reference_s: [0, 5], max: 1}
    - {metric: coverage, window_s: [0, 5], plan: deep, min: 0.5}
    - {metric: coverage_ratio, window_s: [0, 5], segment: daily, versus: occasional, min: 0.8}
    - {metric: coverage_swing, window_s: [1, 11], max: 1}
    - {metric: overshoot, window_s: [7, 14], reference_s: [0, 5], max: 1.15}
    - {metric: wasted_share, window_s: [12, 13], max: 1}
    - {metric: attempts, window_s: [12, 13], plan: deep, group: busy, min: 0}
    - {metric: attempts, window_s: [0, 5], plan: heavy, group: left, min: 0}
    - {metric: coverage, window_s: [0, 5], group: top, min: 0}
    - {metric: attempt_ratio, window_s: [0, 5], plan: heavy, reference_s: [5, 7], max: 9}
    - {metric: harvest, window_s: [19.5, 22], min: 0}
`, 25, 0, raw.Simulated)
	var busyDeep, onLeft float64
	y.each(12, 13, func(i int, r *raw.Request) {
		if i%8 == 2 {
			y.attempt(i, scenario.DeepHeavy)
		}
		if r.Plan.Includes(scenario.Deep) && y.fleet.Members["busy"].HasClient(r.Client) {
			busyDeep++
		}
	})
	for i := range y.works[:100] {
		if w := &y.works[i]; w.Plan == scenario.Heavy {
			w.Host = y.fleet.Members["left"].Hosts[0]
		}
	}
	for _, w := range y.works {
		if w.Start < 5001*ms && y.fleet.Members["left"].HasHost(w.Host) {
			onLeft++
		}
	}
	r := judge(t, y)
	// Coverage in the five bins is 3/8, but 1/8 in one: p90 is 3/8, p10 0.225 and the mean 0.325.
	for i, want := range [][2]float64{{0, 0}, {1. / 3, 0.03}, {0.125, 0.001}, {1, 0.15}, {0.15 / 0.325, 0.01}, {4. / 3, 0.01}, {0.25, 0.01}, {busyDeep, 0}, {onLeft, 0}, {0.375, 0.05}} {
		near(t, r.Checks[i].Metric+" "+r.Checks[i].Scope, r.Checks[i].Value, want[0], want[1])
	}
	var missed []int
	for i, c := range r.Checks {
		if !c.OK {
			missed = append(missed, i)
		}
	}
	// The last two have no value: a ratio to nothing, and a window with no oracle.
	if !slices.Equal(missed, []int{2, 5, 10, 11}) || len(r.Misses) != 5 || r.ExitCode() != 4 {
		t.Errorf("missed checks %v, exit %d: %q", missed, r.ExitCode(), r.Misses)
	}
}

func TestAPlanThatGaveWayToASecondChoiceWasAttempted(t *testing.T) {
	y := newToy(t, `
{schema: 1, name: short, duration_s: 3, traffic: {load: 0.1}, expect: {checks: [
  {metric: attempts, window_s: [1, 2], plan: deep, max: 0},
  {metric: attempts, window_s: [1, 2], plan: heavy, max: 0},
  {metric: attempts, window_s: [1, 2], max: 0}]}}`, 25, 0, raw.Simulated)
	y.treated, y.works = slices.Clone(y.control), nil
	var switched float64
	y.each(1, 2, func(i int, _ *raw.Request) {
		y.attempt(i, scenario.Deep)
		y.enhance(i, scenario.Heavy)
		switched++
	})
	for _, c := range judge(t, y).Checks {
		near(t, c.Scope, c.Value, switched, 0)
	}
}

func TestShedAndRecovery(t *testing.T) {
	y := newToy(t, story, 25, 0, raw.Simulated)
	for _, host := range y.fleet.Pool(scenario.Opportunistic) {
		y.firings = append(y.firings, raw.Firing{Host: host, At: 5002 * ms})
		for client := range 80 {
			y.gates = append(y.gates, raw.GateChange{Client: client, Host: host, Usable: true}, raw.GateChange{Client: client, Host: host, At: 5003*ms + time.Duration(client)*ms})
		}
	}
	y.each(7, 9, func(i int, r *raw.Request) { *r = y.control[i] })
	r := judge(t, y)
	near(t, "shed_ms", r.ShedMs, 80, 0)
	near(t, "recover_s", r.RecoverS, 2.4, 0.4)

	y.gates = slices.DeleteFunc(y.gates, func(g raw.GateChange) bool { return !g.Usable && g.Client < 2 })
	near(t, "shed_ms when 2 clients of 80 never stop", judge(t, y).ShedMs, 1998, 0)
}

func TestDirMergesMachinesAndWritesTheContract(t *testing.T) {
	slowtest.Sweep(t)
	y, out := newToy(t, story, 25, 0, raw.Burn), t.TempDir()
	for machine := range 2 {
		share := y.clone()
		share.run.Machine, share.run.Machines = machine, 2
		elsewhere := func(r raw.Request) bool { return r.Client%2 != machine }
		share.control, share.treated = slices.DeleteFunc(share.control, elsewhere), slices.DeleteFunc(share.treated, elsewhere)
		if machine == 0 {
			share.works, share.readBacks = nil, nil
		} else {
			share.records = nil
		}
		for _, run := range []*raw.Recording{share.pair().Control, share.pair().Treated} {
			if err := run.Save(filepath.Join(out, "machine-"+string(rune('0'+machine)))); err != nil {
				t.Fatal(err)
			}
		}
	}
	r, err := Dir(out)
	if err != nil {
		t.Fatal(err)
	}
	if want := judge(t, y); r.Verdict != report.Pass || r.Harvest != want.Harvest || r.Records != want.Records || r.P99Ratio.Whole != want.P99Ratio.Whole || r.P99Ratio.WorstWindow != want.P99Ratio.WorstWindow {
		t.Errorf("from files: %+v\nfrom memory: %+v", r, want)
	}
	text, _ := os.ReadFile(filepath.Join(out, "report.json"))
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(text, &fields); err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq("verdict mode hosts clients pairs requests peak_rps promises p99_ratio p50_ratio harvest coverage wasted_share shed_ms recover_s decay_s records checks expectations cost round_trip") {
		if fields[name] == nil {
			t.Errorf("report.json lacks %s", name)
		}
	}
	if err := os.RemoveAll(filepath.Join(out, "machine-1")); err != nil {
		t.Fatal(err)
	}
	if _, err := Dir(out); err == nil || !strings.Contains(err.Error(), "machine 1") {
		t.Errorf("with a machine's folder gone: %v", err)
	}
}

func TestRowsThatAreNotOfTheTraceAreRefused(t *testing.T) {
	sound := newToy(t, "{schema: 1, name: short, duration_s: 1}", 25, 0, raw.Simulated)
	for name, edit := range map[string]func(y *toy){
		"another seed":   func(y *toy) { y.run.Seed++ },
		"a repeated row": func(y *toy) { y.treated = append(y.treated, y.treated[0]) },
		"a moved row":    func(y *toy) { y.treated[0].Scheduled += ms },
		"no such host":   func(y *toy) { y.works[0].Host = 25 },
	} {
		y := sound.clone()
		edit(y)
		if err := new(Judge).Add(y.pair()); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestPercentileMatchesSorting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		values := rapid.SliceOfN(rapid.IntRange(0, 50), 1, 400).Draw(t, "values")
		percent := rapid.IntRange(1, 100).Draw(t, "percent")
		want := slices.Sorted(slices.Values(values))[int(math.Ceil(float64(len(values)*percent)/100))-1]
		if got := percentile(values, percent); got != want {
			t.Fatalf("got %d, want %d", got, want)
		}
	})
}

func TestPercentileOfManyValuesMatchesSorting(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rnd := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		values := make([]micros, rapid.IntRange(400, 5000).Draw(t, "count"))
		distinct := rapid.Uint32Min(1).Draw(t, "distinct")
		for i := range values {
			values[i] = never - micros(rnd.Uint32N(distinct))
		}
		sorted := slices.Sorted(slices.Values(values))
		for _, percent := range []int{1, 50, 99, 100} {
			if got, want := percentile(values, percent), sorted[(len(values)*percent+99)/100-1]; got != want {
				t.Fatalf("p%d is %d, want %d", percent, got, want)
			}
		}
	})
}
