package uplift

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

// minWeight is the least evidence that is read at all: about three records on the rare arm.
// Less is too little to know its own noise.
const minWeight = 3

// A belief about θ is a mix of four Gaussians, from narrow to wide. One Gaussian would have
// to choose between passing noise on and being slow to move. The mix stays put while the data agree
// with it, and lets go once they clearly do not.
type belief [4]gaussian

type gaussian struct {
	logWeight float64
	mean      vector
	cov       matrix
}

// scales are the squared sizes that beliefs are stated in, so that the outcome's unit does not matter.
type scales struct {
	hint        float64 // of this cell's hints
	largestHint float64 // of any cell's: the size of effect that the caller thinks possible
	outcome     float64 // the long-run variance of one record
	kindred     float64 // for a cell with no hints, of the largest effect that is proven in a related one
}

// spread lets the uplift at a typical hint move by about sqrt(variance), through the slope and
// through the offset. The lean is always open: -1 trusts only the peer hint, and 1 only the plan's own.
func (s scales) spread(variance float64) matrix {
	if s.hint == 0 {
		return diagonal(0, variance, 0)
	}
	return diagonal(variance/s.hint, variance, max(variance/s.hint, 1)*openLean)
}

// openLean is the least variance of a lean before any evidence.
const openLean = 0.25

// around returns a belief centered on mean: the truth is about there, or off by the size of this
// cell's effect, or by half the largest effect hinted anywhere, or by the outcome's noise.
//
// Effects are often far smaller than that noise, so the last gets very little weight. Otherwise each
// lucky few seconds would move the estimate by more than the effect. It is there for wrong units.
func (s scales) around(mean vector, aboutRight float64) belief {
	own := max(s.hint, mean[0]*mean[0]*s.hint+mean[1]*mean[1])
	largest := min(s.largestHint/4, s.outcome)
	if largest == 0 {
		largest = s.outcome / 100
	}
	wrong := 1 - aboutRight
	return belief{
		{math.Log(aboutRight), mean, s.spread(0.01 * own)},
		{math.Log(0.5 * wrong), mean, s.spread(own)},
		{math.Log(0.499 * wrong), mean, s.spread(max(own, largest))},
		{math.Log(0.001 * wrong), mean, s.spread(max(own, s.outcome))},
	}
}

// prior takes the hint and the peer hint half and half, with no offset.
//
// With no hints that means no effect. Once related cells have shown one, it is no longer likely: a plan
// that had been tried little would look surely worthless beside them, and so would never be tried more.
func (s scales) prior() belief {
	b := s.around(vector{1, 0, 0}, 0.75)
	for i := range b {
		b[i].cov[1][1] = max(b[i].cov[1][1], s.kindred)
	}
	return b
}

// afterChange is centered on what held before, so that without data a suspected change pulls nowhere.
func (s scales) afterChange(before vector) belief { return s.around(before, 0.01) }

// readable reports whether e is enough to update on.
func (e *evidence) readable() bool { return e.Weight >= minWeight && e.variance() > 0 }

// update applies Bayes's rule, and also returns the log likelihood of e, less a constant.
// A stretch is never taken to be quieter than usual, the variance of a record in the long run:
// with rare outcomes such as clicks, a quiet stretch is luck.
func (b belief) update(e *evidence, usual float64) (belief, float64) {
	if !e.readable() {
		return b, 0
	}
	noise := e.noise().times(max(1, usual/e.variance())).ridged()
	var logs [len(b)]float64
	for i, g := range b {
		s := noise.plus(e.Reach.mul(g.cov).mul(e.Reach))
		inverse := s.inverse()
		gain := g.cov.mul(e.Reach).mul(inverse)
		surprise := e.Effect.plus(e.Reach.apply(g.mean).times(-1))
		logs[i] = g.logWeight - (surprise.dot(inverse.apply(surprise))+math.Log(s.determinant()))/2
		b[i].mean = g.mean.plus(gain.apply(surprise))
		b[i].cov = g.cov.plus(gain.mul(e.Reach).mul(g.cov).times(-1))
	}
	return b.weighted(logs)
}

// weighted returns b with weights in proportion to exp(logs), and the log of their sum.
func (b belief) weighted(logs [len(belief{})]float64) (belief, float64) {
	total := floats.LogSumExp(logs[:])
	for i := range b {
		b[i].logWeight = logs[i] - total
	}
	return b, total
}

// lessLuck discounts a log likelihood ratio. Luck alone often gives a small ratio, and there are
// many cells and boundaries for it to try, so the first part of each counts for nothing.
func lessLuck(logRatio float64) float64 {
	const luckyRatio = 1.5
	return logRatio + math.Log(max(1-luckyRatio*math.Exp(-logRatio), 0))
}

// beyondLuck gives weight to "the hints are wrong" only as far as the evidence since prior favors
// it by more than luck would. Otherwise noise moves the estimate long before anything can be learned.
func (b belief) beyondLuck(prior belief) belief {
	var logs [len(b)]float64
	logs[0] = prior[0].logWeight
	for i := 1; i < len(b); i++ {
		logRatio := (b[i].logWeight - prior[i].logWeight) - (b[0].logWeight - prior[0].logWeight)
		logs[i] = prior[i].logWeight + lessLuck(logRatio)
	}
	b, _ = b.weighted(logs)
	return b
}

func (b belief) moments() (mean vector, cov matrix) {
	for _, g := range b {
		mean = mean.plus(g.mean.times(math.Exp(g.logWeight)))
	}
	for _, g := range b {
		d := g.mean.plus(mean.times(-1))
		cov = cov.plus(g.cov.plus(d.outer(d)).times(math.Exp(g.logWeight)))
	}
	return mean, cov
}
