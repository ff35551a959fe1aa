package policy

import "time"

// endsMemory holds enough calls of a plan that is hardly ever tried.
const endsMemory = 10 * time.Second

// callEnds says how much of a stage's learned cost was measured. What a call that is cut off would have taken is a guess, which
// serves for prices. But it may be any amount too low, so an operator is told only how long such calls ran.
type callEnds struct {
	// These are the sizes of the calls that the cost rests on and of those that finished, and the CPU seconds that all took.
	units, finished, seconds float64
}

func (e *callEnds) add(elapsed time.Duration, w *measuredWork) {
	var units float64
	for _, band := range w.samples.Proto() {
		units += float64(band.Size)
	}
	keep := fade(elapsed, endsMemory)
	*e = callEnds{e.units*keep + max(units, w.units), e.finished*keep + w.units, e.seconds*keep + w.seconds + w.lost}
}

// least is a lower bound on the seconds that a unit of size takes if most calls are cut off, and otherwise 0.
func (c *stageCost) least() float64 {
	if 2*c.ends.finished >= c.ends.units {
		return 0
	}
	return min(c.ends.seconds/c.ends.units, c.measured)
}

// measuredPart is the share of a plan's learned cost that it is known to take, and whether that is only a lower bound.
func (p *plan) measuredPart() (share float64, bound bool) {
	var known, learned float64
	for j := range p.costs {
		c := &p.costs[j]
		if learned += c.measured; c.least() > 0 {
			known, bound = known+c.least(), true
		} else {
			known += c.measured
		}
	}
	return ratio(known, learned), bound
}
