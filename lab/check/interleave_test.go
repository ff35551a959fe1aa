package check

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/report"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestHarmToSomeSlicesIsFoundByTheSignTest(t *testing.T) {
	r := calm.trial(func(second int) float64 { return []float64{3, 1, 1, 1, 1, 1, 1, 1}[second%8] }, true, rand.New(rand.NewPCG(1, 1)))
	if g := r.Latency.Interleaved[0]; r.Verdict != report.Fail || !g.Skewed || g.Median > allowance {
		t.Errorf("%s: %+v", r.Verdict, g)
	}
}

func TestAGateIsJudgedByTheIntervalOfItsMedian(t *testing.T) {
	// Of 20 values, the 6th and the 15th bound the median at 90%.
	from := func(least float64) (means []float64) {
		for i := range 20 {
			means = append(means, least+float64(19-i)/100)
		}
		return means
	}
	if g := summarize(1, from(1), false); math.Abs(float64(g.Interval[0]-1.05))+math.Abs(float64(g.Interval[1]-1.14))+math.Abs(float64(g.Median-1.095)) > 1e-9 {
		t.Errorf("got %v", g)
	}
	farOver := func(n int) []float64 { return append(from(0.9), slices.Repeat([]float64{2}, n)...) }
	for name, c := range map[string]struct {
		means  []float64
		settle bool
		want   report.Status
	}{
		"all under":                {from(0.955), false, report.Hold},
		"all over":                 {from(1.055), false, report.Broken},
		"across":                   {from(1), false, report.Inconclusive},
		"across, settled under":    {from(1), true, report.Hold},
		"across, settled over":     {from(1.01), true, report.Broken},
		"too good":                 {from(0.75), true, report.Inconclusive},
		"too few for an interval":  {[]float64{1, 1, 1, 1}, false, report.Inconclusive},
		"five far over, by chance": {farOver(5), true, report.Hold},
		"six far over":             {farOver(6), true, report.Broken},
		"and as many far under":    {append(farOver(6), slices.Repeat([]float64{0.5}, 6)...), true, report.Hold},
	} {
		if g := summarize(1, c.means, c.settle); g.Status != c.want {
			t.Errorf("%s: %s, %v", name, g.Status, g)
		}
	}
}

// interleavedPair deals a toy's treated seconds to the two halves in turn. The half called treated is the slower throughout.
func interleavedPair(y *toy) raw.Pair {
	half := func(arm raw.Arm, slower time.Duration) *raw.Recording {
		run := &raw.Recording{Run: y.run}
		run.Run.Arm, run.Run.Interleaved = arm, true
		rows, on := slices.Clone(y.control), map[uint64]bool{}
		for i := range rows {
			if raw.Treats(arm, true, rows[i].Scheduled) {
				rows[i], on[rows[i].ID] = y.treated[i], true
			}
			rows[i].Latency *= slower
		}
		run.Requests = raw.Slice(rows)
		run.Works = raw.Slice(slices.DeleteFunc(slices.Clone(y.works), func(w raw.Work) bool { return !on[w.Request] }))
		run.Records = raw.Slice(slices.DeleteFunc(slices.Clone(y.records), func(r raw.Record) bool { return !on[r.Request] }))
		run.ReadBacks = raw.Slice(y.readBacks)
		return run
	}
	return raw.Pair{Control: half(raw.Control, 1), Treated: half(raw.Treated, 2)}
}

func TestAnInterleavedPairIsJudgedOnAgainstOff(t *testing.T) {
	slowtest.Sweep(t)
	// At about 600 requests/s, a slice needs three seconds.
	sound := newToy(t, "{schema: 1, name: toy, duration_s: 36, traffic: {load: 0.4, burst: {factor: 1}}}", 25, 0, raw.Simulated)
	judge := func(edit func(*toy), editPair func(*raw.Pair)) *report.Report {
		y := sound.clone()
		edit(y)
		pair := interleavedPair(y)
		editPair(&pair)
		var j Judge
		if err := j.Add(pair); err != nil {
			t.Fatal(err)
		}
		return j.Report()
	}
	slow := func(where func(*raw.Request) bool) func(*toy) {
		return func(y *toy) {
			y.each(0, 36, func(_ int, r *raw.Request) {
				if where(r) {
					r.Latency += r.Latency / 5
				}
			})
		}
	}
	asItIs := func(*raw.Pair) {}
	r := judge(slow(func(r *raw.Request) bool { return r.Scheduled%time.Second < switchOver }), asItIs)
	if r.Verdict != report.Pass || math.Abs(float64(r.P99Ratio.Interleaved-1)) > 1e-3 || r.Latency.Interleaved[0].Means != 6 ||
		r.Harvest.Known() || math.Abs(float64(r.Attempted-0.375)) > 0.01 || r.Records.Sent != len(sound.records) {
		t.Errorf("%s, %v, harvest %v, attempted %v, %d records", r.Evidence, r.Latency.Interleaved, r.Harvest, r.Attempted, r.Records.Sent)
	}
	for gate, where := range map[string]func(*raw.Request) bool{
		"gate 1": func(*raw.Request) bool { return true },
		"gate 3": func(r *raw.Request) bool { return r.Plan == scenario.Baseline && r.Latency < 30*ms },
	} {
		if r := judge(slow(where), asItIs); r.Verdict != report.Fail || !strings.Contains(r.Evidence[report.Latency], gate) {
			t.Errorf("%s: %s", gate, r.Evidence[report.Latency])
		}
	}
	if r := judge(func(*toy) {}, func(p *raw.Pair) { p.Control.ReadBacks = nil }); r.Promises[report.Durability] != report.Broken {
		t.Errorf("with the first half's records lost: %s", r.Evidence[report.Durability])
	}
	if r := judge(func(*toy) {}, func(p *raw.Pair) { p.Treated.Works = raw.Slice(sound.works) }); r.Promises[report.Purity] != report.Broken {
		t.Errorf("with work in the off seconds: %s", r.Evidence[report.Purity])
	}
}
