package uplift

import (
	"math"

	"gonum.org/v1/gonum/floats"
)

// minWeight is the least evidence that is read at all: about three records on the rare arm.
// Less is too little to know its own noise.
const minWeight = 3

// A belief about (a, b) is a mix of three Gaussians that all start at (1, 0): the hints are about
// right, they are wrong by about their own size, or they say nothing of the effect's size.
//
// One Gaussian would have to choose between passing noise on and being slow to move. The mix stays
// put while the data agree with the hints, and lets go of them once the data clearly do not.
type belief [3]gaussian

type gaussian struct {
	logWeight float64
	mean      vector
	cov       matrix
}

// prior takes its scales from the data, so that the outcome's unit does not matter.
func prior(all *evidence) belief {
	var hint2 float64
	if all.Weight > 0 {
		hint2 = all.HintSquared / all.Weight
	}
	outcome2 := all.variance()
	wideA, wideB := 1.0, max(hint2, outcome2/4)
	if hint2 > 0 {
		wideA = wideB / hint2
	}
	hints := vector{1, 0}
	return belief{
		{math.Log(0.90), hints, diagonal(0.01, 0.01*hint2+0.0001*outcome2)},
		{math.Log(0.07), hints, diagonal(1, hint2+0.01*outcome2)},
		{math.Log(0.03), hints, diagonal(wideA, wideB)},
	}
}

// readable reports whether e is enough to update on.
func (e *evidence) readable() bool { return e.Weight >= minWeight && e.variance() > 0 }

// update applies Bayes's rule, and also returns the log likelihood of e, less a constant.
// A stretch is never taken to be quieter than usual, the variance of a record in the long run:
// with rare outcomes such as clicks, a quiet stretch is luck.
func (b belief) update(e *evidence, usual float64) (belief, float64) {
	if !e.readable() {
		return b, 0
	}
	noise := e.noise().times(max(1, usual/e.variance()))
	var logs [len(b)]float64
	for i, g := range b {
		s := noise.plus(e.Reach.mul(g.cov).mul(e.Reach))
		// Constant hints make s singular. The ridge is the same for every belief, so it cancels.
		s = s.plus(diagonal(1e-6*noise[0][0]+1e-30*noise[1][1], 1e-6*noise[1][1]))
		inverse := s.inverse()
		gain := g.cov.mul(e.Reach).mul(inverse)
		surprise := e.Effect.plus(e.Reach.apply(g.mean).times(-1))
		logs[i] = g.logWeight - (surprise.dot(inverse.apply(surprise))+math.Log(s.determinant()))/2
		b[i].mean = g.mean.plus(gain.apply(surprise))
		b[i].cov = g.cov.plus(gain.mul(e.Reach).mul(g.cov).times(-1))
	}
	total := floats.LogSumExp(logs[:])
	for i := range b {
		b[i].logWeight = logs[i] - total
	}
	return b, total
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
