package check

import (
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/lab/report"
)

const (
	// leastPairs is how many each run needs before anything is put down to the machine.
	leastPairs = 3
	// leastAttempted is how much of an ordinary run's attempts the on seconds must have.
	leastAttempted = 0.9
)

// judged is a run and its report.
type judged struct {
	*Judge
	*report.Report
}

// witnesses are the other runs that can put a run's latency down to the machine. Any may be nil.
type witnesses struct{ null, interleaved, simulated, standard *judged }

// pattern is where a run's slow requests fell, with void windows counted.
type pattern struct {
	// pooled is the gravest status of any gate, with the pairs together.
	pooled report.Status
	// excess is, for each pair, how many more than 1% of the requests in its worst window were over the limit.
	excess []float64
	// repeat says what shows in two pairs or in the whole run, and gate3 that the median does. Either may be empty.
	repeat, gate3 string
	// chance is set if repeat is only a count of the whole run that more pairs may settle.
	chance bool
}

// swapped has the treated run as the control.
func (l *latencies) swapped() latencies {
	other := latencies{control: l.treated, treated: l.control, marks: make([]mark, len(l.marks)), windows: l.windows}
	for _, s := range l.slices {
		cut := *s
		cut.latencies = s.swapped()
		other.slices = append(other.slices, &cut)
	}
	return other
}

// judgedTests are those that a verdict rests on, with void windows counted.
func (j *Judge) judgedTests(pairs []*latencies) []*pooled {
	tests, _ := j.runTests(pairs, true)
	return slices.DeleteFunc(tests, func(t *pooled) bool { return !t.judged })
}

// pattern looks at the pairs as they are or, if swapped, with each treated run as the control.
func (j *Judge) pattern(swapped bool) (found pattern) {
	pairs := j.latencies()
	if swapped {
		for i, l := range pairs {
			pairs[i] = new(l.swapped())
		}
	}
	found.pooled = report.Hold
	for _, t := range j.judgedTests(pairs) {
		for _, g := range t.gates {
			if g.Status == report.Broken || g.Status == report.Inconclusive && found.pooled == report.Hold {
				found.pooled = g.Status
			}
			if t.kind == wholeRun && g.Status != report.Hold && (found.repeat == "" || found.chance) {
				found.repeat, found.chance = g.String(), g.Status == report.Inconclusive
			}
		}
		if t.kind == wholeRun && t.gate3() > allowance {
			found.pooled, found.gate3 = report.Broken, fmt.Sprintf("the median of requests that attempted nothing is %.3f times the control's", t.gate3())
		}
	}

	type place struct {
		windowName
		slice int
	}
	brokenBefore := map[place]bool{}
	for _, l := range pairs {
		var excess float64
		for _, t := range j.judgedTests([]*latencies{l}) {
			if t.kind == wholeRun && len(l.windows) > 1 {
				continue
			}
			for _, g := range t.gates {
				excess = max(excess, float64(g.Over)-float64(g.Requests)/100)
			}
			if g := t.brokenGate(); g >= 0 {
				if brokenBefore[place{t.windowName, t.slice}] {
					found.repeat, found.chance = "in two pairs, "+t.gates[g].String(), false
				}
				brokenBefore[place{t.windowName, t.slice}] = true
			}
		}
		found.excess = append(found.excess, excess)
	}
	return found
}

// repeats reports whether a null run fails the condition beyond chance, and so waives it.
func (p *pattern) repeats() bool { return p.repeat != "" && !p.chance || p.gate3 != "" }

// excessOf sums the first pairs' excess.
func (p *pattern) excessOf(pairs int) (sum report.Number) {
	for _, excess := range p.excess[:pairs] {
		sum += report.Number(excess)
	}
	return sum
}

// weighNoise says whether a real run whose latency does not hold is put down to the machine. The verdict stands either way.
func (j *Judge) weighNoise(r *report.Report, w witnesses) {
	own, controls := j.pattern(false), j.pattern(true)
	n := &report.Noise{Excess: own.excessOf(r.Pairs), ControlsExcess: controls.excessOf(r.Pairs), NullExcess: worst(), ExcessBesideNull: worst()}
	r.Noise = n
	if w.interleaved != nil {
		r.P99Ratio.Interleaved, r.P99Ratio.InterleavedInterval = w.interleaved.P99Ratio.Interleaved, w.interleaved.P99Ratio.InterleavedInterval
	}
	var nullRepeats bool
	if w.null != nil {
		null, swapped, pairs := w.null.pattern(false), w.null.pattern(true), min(r.Pairs, w.null.Pairs)
		n.NullExcess, n.ExcessBesideNull = null.excessOf(pairs), own.excessOf(pairs)
		nullRepeats = null.repeats() || swapped.repeats()
	}
	if r.Promises[report.Latency] == report.Hold || r.Null {
		return
	}
	n.Waived = nullRepeats && own.repeat != ""
	n.Conditions = []report.Condition{
		condition("The runs can be weighed")(j.weighable(r, w)),
		condition("The machine does as much by itself")(machineDoesAsMuch(n, own.pooled)),
		condition("It does not repeat")(doesNotRepeat(&own, n.Waived, w.standard)),
		condition("The simulator holds")(holds(w.simulated, "simulated")),
		condition("An interleaved run holds")(interleavedHolds(r, w.interleaved)),
	}
	n.PutDownToMachine = !slices.ContainsFunc(n.Conditions, func(c report.Condition) bool { return !c.Met })
}

func condition(name string) func(met bool, why string) report.Condition {
	return func(met bool, why string) report.Condition { return report.Condition{Name: name, Met: met, Why: why} }
}

// weighable rules out what noise cannot explain, and what more pairs should settle first.
func (j *Judge) weighable(r *report.Report, w witnesses) (bool, string) {
	for _, p := range report.Promises {
		if status := r.Promises[p]; p != report.Latency && (status == report.Broken || status == report.Inconclusive) {
			return false, fmt.Sprintf("%s is %s, and only latency can be put down to the machine", p, status)
		}
	}
	for _, other := range []*judged{{j, r}, w.null, w.interleaved, w.simulated, w.standard} {
		if other != nil && other.Pairs < leastPairs {
			return false, fmt.Sprintf("a run has %d of the %d pairs that each needs", other.Pairs, leastPairs)
		}
	}
	switch l := &r.Latency; {
	case !hasP99(l) || !controlIsLikeBare(l):
		return false, "the control is no measure of the service"
	case l.VoidShare <= maxVoidShare && r.WantsMorePairs:
		return false, "the count is within chance, so add pairs first"
	}
	return true, "each has at least 3 pairs, and every other promise held"
}

func machineDoesAsMuch(n *report.Noise, withVoid report.Status) (bool, string) {
	switch {
	case withVoid == report.Hold:
		return true, "with void windows counted, the run is not broken"
	case 2*n.ControlsExcess >= n.Excess:
		return true, fmt.Sprintf("the controls' excess is %.0f, and the run's %.0f", n.ControlsExcess, n.Excess)
	case n.NullExcess > 0 && 2*n.NullExcess >= n.ExcessBesideNull:
		return true, fmt.Sprintf("the null run's excess is %.0f, and the run's %.0f", n.NullExcess, n.ExcessBesideNull)
	case withVoid == report.Inconclusive:
		return false, "with void windows counted the run is within chance, so add pairs first"
	}
	return false, fmt.Sprintf("the run's excess is %.0f, over twice the controls' %.0f and the null run's %s", n.Excess, n.ControlsExcess, report.Show("%.0f", n.NullExcess))
}

func doesNotRepeat(own *pattern, waived bool, standard *judged) (bool, string) {
	switch {
	case own.gate3 != "":
		return false, own.gate3
	case own.repeat == "":
		return true, "no window is broken in two pairs, and the whole run holds"
	case !waived:
		return false, own.repeat
	}
	kept, why := holds(standard, "standard rig's")
	if standard != nil && standard.Noise.PutDownToMachine {
		kept, why = true, "the standard rig's run is put down to its machine with no waiver"
	}
	return kept, "waived, since the null run repeats too; " + why
}

func holds(run *judged, name string) (bool, string) {
	switch {
	case run == nil:
		return false, "the " + name + " run is missing"
	case run.Verdict != report.Pass:
		return false, fmt.Sprintf("the %s run's verdict is %s", name, run.Verdict)
	}
	return true, "the " + name + " run passed"
}

func interleavedHolds(r *report.Report, interleaved *judged) (bool, string) {
	if ok, why := holds(interleaved, "interleaved"); !ok {
		return false, why
	}
	why := fmt.Sprintf("its on seconds attempted %.1f%% of requests, against %.1f%% here", 100*interleaved.Attempted, 100*r.Attempted)
	return interleaved.Attempted >= leastAttempted*r.Attempted, why
}
