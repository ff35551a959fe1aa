package check

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/lab/report"
)

const (
	// allowance is how much worse than the control's a latency may be.
	allowance = 1.10
	// maxVoidShare is the share of windows that may be void.
	maxVoidShare = 0.05
	shownTests   = 6
	everyRequest = -1
)

// pooled is gates 1 and 2 in one window and slice, over the pairs in which the
// window is not void.
type pooled struct {
	windowName
	slice int
	// judged is set if the verdict rests on it.
	judged bool
	parts  []part
	// pairs has the position of each part's pair.
	pairs []int
	// cuts holds each part's slice, unless the test is of every request.
	cuts  []*slice
	gates [2]report.LatencyTest
	// control and treated are of all the requests.
	control, treated report.Quantiles
}

type part struct {
	*latencies
	*window
}

func (j *Judge) latencies() (pairs []*latencies) {
	for _, p := range j.pairs {
		pairs = append(pairs, &p.latency)
	}
	return pairs
}

// runTests counts every window and slice over some pairs, with the whole run first.
func (j *Judge) runTests(pairs []*latencies, withVoid bool) (tests []*pooled, voidShare float64) {
	tests, voidShare = j.poolWindows(pairs, withVoid)
	inParallel(len(tests), func(i int) { tests[i].run(len(pairs) >= MaxPairs) })
	return tests, voidShare
}

func (j *Judge) poolWindows(pairs []*latencies, withVoid bool) (tests []*pooled, voidShare float64) {
	var void, all float64
	byName := map[windowName][]*pooled{}
	for n, l := range pairs {
		for i := range l.windows {
			w := &l.windows[i]
			if byName[w.windowName] == nil {
				for slice := everyRequest; slice < len(l.slices); slice++ {
					t := l.newTest(w, slice)
					tests, byName[w.windowName] = append(tests, t), append(byName[w.windowName], t)
				}
			}
			if all++; w.void {
				void++
			}
			for _, t := range byName[w.windowName] {
				// The whole run keeps its void stretches, so nothing hides in them.
				if withVoid || !w.void || w.kind == wholeRun {
					t.join(l, i)
					t.pairs = append(t.pairs, n)
				}
			}
		}
	}
	return tests, void / all
}

func (l *latencies) newTest(w *window, slice int) *pooled {
	t, name := &pooled{windowName: w.windowName, slice: slice, judged: true}, ""
	if slice != everyRequest {
		t.judged, name = l.slices[slice].judged, l.slices[slice].name
	}
	for g := range t.gates {
		t.gates[g] = report.LatencyTest{Gate: g + 1, Window: w.label, Slice: name}
	}
	return t
}

// join adds one window of a pair to the test.
func (t *pooled) join(l *latencies, window int) {
	if t.slice != everyRequest {
		cut := l.slices[t.slice]
		t.cuts, l = append(t.cuts, cut), &cut.latencies
	}
	t.parts = append(t.parts, part{l, &l.windows[window]})
}

func (t *pooled) size(run func(part) ([]micros, span)) (requests int) {
	for _, p := range t.parts {
		_, in := run(p)
		requests += in.to - in.from
	}
	return requests
}

// gather copies out latencies of one run, leaving out requests with some marks.
func (t *pooled) gather(run func(part) ([]micros, span), without mark) []micros {
	values, n := make([]micros, t.size(run)), 0
	for _, p := range t.parts {
		took, in := run(p)
		took = took[in.from:in.to]
		if without == 0 {
			n += copy(values[n:], took)
			continue
		}
		for i, m := range p.marks[in.from:in.to] {
			values[n] = took[i]
			n += oneIf(m&without == 0)
		}
	}
	return values[:n]
}

func ofControl(p part) ([]micros, span)     { return p.control, p.span }
func ofTreated(p part) ([]micros, span)     { return p.treated, p.span }
func aroundControl(p part) ([]micros, span) { return p.control, p.around }

func quantiles(values []micros) report.Quantiles {
	if len(values) == 0 {
		return report.Quantiles{P50Ms: worst(), P99Ms: worst()}
	}
	return report.Quantiles{P50Ms: report.Number(percentile(values, 50).millis()), P99Ms: report.Number(percentile(values, 99).millis())}
}

func (t *pooled) run(settle bool) {
	t.widen()
	p99 := func(run func(part) ([]micros, span), without mark) micros {
		return percentile(t.gather(run, without), 99)
	}
	control, treated := t.gather(ofControl, 0), t.gather(ofTreated, 0)
	t.control, t.treated = quantiles(control), quantiles(treated)
	reference := max(percentile(control, 99), p99(aroundControl, 0))
	countOver(&t.gates[0], treated, reference, settle)
	if len(t.cuts) > 0 && t.cuts[0].foreign {
		t.gates[1].Status = report.Hold // Another service's replies have no labels.
		return
	}
	reference = max(reference, p99(ofControl, labeledEnhanced), p99(aroundControl, labeledEnhanced))
	countOver(&t.gates[1], t.gather(ofTreated, labeledEnhanced), reference, settle)
}

// gate3 is the median of the requests that attempted nothing, over the control's.
func (t *pooled) gate3() report.Number {
	return ratio(percentile(t.gather(ofTreated, attemptedPlan), 50).millis(), percentile(t.gather(ofControl, attemptedPlan), 50).millis())
}

// countOver compares the requests over the limit with the 1% that may be, allowing
// three standard deviations before it calls the gate broken.
func countOver(test *report.LatencyTest, treated []micros, control micros, settle bool) {
	limit := allowance * control.millis()
	test.Requests, test.LimitMs = len(treated), report.Number(limit)
	test.Ratio = ratio(percentile(treated, 99).millis(), control.millis())
	if len(treated) == 0 {
		test.Ratio = worst()
	}
	for _, took := range treated {
		if took.millis() > limit {
			test.Over++
		}
	}
	switch {
	case 100*test.Over <= test.Requests:
		test.Status = report.Hold
	case settle || deviations(*test) > 3:
		test.Status = report.Broken
	default:
		test.Status = report.Inconclusive
	}
}

func deviations(t report.LatencyTest) float64 {
	expected := float64(t.Requests) / 100
	return (float64(t.Over) - expected) / math.Sqrt(expected)
}

// judgeLatency returns every test that it ran.
func (j *Judge) judgeLatency(r *report.Report) []*pooled {
	tests, voidShare := j.runTests(j.latencies(), false)

	l, whole := &r.Latency, tests[0]
	l.Control, l.Treated, l.VoidShare = whole.control, whole.treated, report.Number(voidShare)
	r.P99Ratio.Whole, r.P99Ratio.WorstWindow = whole.gates[0].Ratio, whole.gates[0].Ratio
	r.P99Ratio.Interleaved, r.P99Ratio.InterleavedInterval = worst(), [2]report.Number{worst(), worst()}
	r.P50Ratio = ratio(float64(l.Treated.P50Ms), float64(l.Control.P50Ms))
	untouched, untouchedOf := worst(), ""
	for _, t := range tests {
		if !t.judged {
			continue
		}
		l.Worst = append(l.Worst, t.gates[:]...)
		if t.slice == everyRequest {
			r.P99Ratio.WorstWindow = worst(r.P99Ratio.WorstWindow, t.gates[0].Ratio)
		}
		if t.kind == wholeRun {
			gate3 := t.gate3()
			if gate3 > untouched {
				untouchedOf = " of " + t.gates[0].Slice
			}
			if untouched = worst(untouched, gate3); t == whole {
				l.UntouchedP50Ratio = gate3
			}
		}
	}
	l.Worst = slices.DeleteFunc(l.Worst, func(t report.LatencyTest) bool { return t.Requests == 0 })
	slices.SortStableFunc(l.Worst, func(a, b report.LatencyTest) int { return cmp.Compare(deviations(b), deviations(a)) })
	for _, t := range l.Worst {
		if math.IsInf(float64(t.LimitMs), 1) {
			l.Unbounded++
		}
	}
	l.Tests, l.Worst = len(l.Worst), l.Worst[:min(len(l.Worst), shownTests)]
	l.BrokenS = j.brokenSeconds(tests, 0, j.pairs[0].fleet.Scenario.DurationS.Duration(), filter{})
	j.compareBare(l)
	ruleOnLatency(r, untouched, untouchedOf)
	return tests
}

func (j *Judge) compareBare(l *report.LatencyDetails) {
	var bare, control []micros
	for _, p := range j.pairs {
		if p.latency.bare != nil {
			bare, control = append(bare, p.latency.bare...), append(control, p.latency.control...)
		}
	}
	if bare != nil {
		l.Bare, l.ControlBesideBare = new(quantiles(bare)), new(quantiles(control))
	}
}

func hasP99(l *report.LatencyDetails) bool { return l.Tests > 0 && 2*l.Unbounded <= l.Tests }

func controlIsLikeBare(l *report.LatencyDetails) bool {
	within := func(a, b report.Number) bool { return math.Abs(float64(a/b)-1) <= allowance-1 }
	return l.Bare == nil || within(l.ControlBesideBare.P50Ms, l.Bare.P50Ms) && within(l.ControlBesideBare.P99Ms, l.Bare.P99Ms)
}

// ruleOnLatency takes the worst ratio of gate 3 over the slices, and words for that slice.
func ruleOnLatency(r *report.Report, untouched report.Number, untouchedOf string) {
	l := &r.Latency
	broken, unfit := report.Broken, ""
	if r.Null {
		broken, unfit = report.Inconclusive, "The rig is unfit, since no extra work ran. "
	}
	switch {
	case l.Tests == 0:
		rule(r, report.Latency, report.Inconclusive, "No request was scheduled.")
	case l.VoidShare > maxVoidShare:
		rule(r, report.Latency, report.Inconclusive, "The load generator or the control's clients lagged over 1 ms at p99 in %.0f%% of windows; the limit is 5%%. The machine is too busy or too small.", 100*l.VoidShare)
		r.WantsMorePairs = float64(l.VoidShare)*float64(r.Pairs) <= maxVoidShare*MaxPairs && r.Pairs < MaxPairs
	case !hasP99(l):
		rule(r, report.Latency, report.Inconclusive, "In most windows over 1%% of the control's requests failed, so there is no p99 to compare with.")
	case !controlIsLikeBare(l):
		rule(r, report.Latency, report.Broken, "The control (p50 %.1f ms, p99 %.1f ms) is not within 10%% of the service with no Ebb in it (%.1f ms, %.1f ms).",
			l.ControlBesideBare.P50Ms, l.ControlBesideBare.P99Ms, l.Bare.P50Ms, l.Bare.P99Ms)
	case l.Worst[0].Status == report.Broken:
		rule(r, report.Latency, broken, "%sAt worst, %s; the limit is 1%%.", unfit, l.Worst[0])
	case untouched > allowance:
		rule(r, report.Latency, broken, "%sThe median of requests%s that attempted nothing is %.3f times the control's; the limit is 1.10.", unfit, untouchedOf, untouched)
	case l.Worst[0].Status == report.Inconclusive:
		rule(r, report.Latency, report.Inconclusive, "At worst, %s: over 1%%, but within chance.", l.Worst[0])
		r.WantsMorePairs = true
	default:
		rule(r, report.Latency, report.Hold, "p99 is %s times the control's, and at most %s in any window.", report.Show("%.3f", r.P99Ratio.Whole), report.Show("%.3f", r.P99Ratio.WorstWindow))
	}
}
