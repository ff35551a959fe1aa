package uplift

import (
	"math"
)

// Verdicts are about the replies that were served, as reports are. Hints and prices choose those, so they may differ from
// the other requests. A withdrawn plan is only explored, on all requests alike, and that must not acquit it of what it did to the chosen ones.

const (
	// Requests were chosen if the variance of their chances is over chosenSpread of the squared mean.
	chosenSpread = 0.1
	// selectionSigmas is how clearly the chosen must have fared worse, in one of many windows.
	selectionSigmas = 4
)

// asServed returns r, weighted so that the controls stand for the treated requests.
func (r *Record) asServed() *Record {
	weighted := *r
	weighted.SampleRate *= 1 - r.Probability
	return &weighted
}

// everyone holds a cohort's sums again, weighted so that each arm stands for all requests.
type everyone struct {
	Score score
	// These are the count of requests, and the sums of their chances and of the squares of those.
	Chances vector
	Odds    float64 // The sum of their odds.
}

func (e *everyone) add(served *Record, counts bool) {
	weighted, p := *served, served.Probability
	weighted.SampleRate *= p
	e.Score.add(&weighted, counts)
	if served.First {
		e.Chances, e.Odds = e.Chances.plus(vector{1, p, p * p}.times((1-p)/served.SampleRate)), e.Odds+p/served.SampleRate
	}
}

func (e *everyone) join(other *everyone) {
	e.Score.join(&other.Score)
	e.Chances, e.Odds = e.Chances.plus(other.Chances), e.Odds+other.Odds
}

func (e *everyone) chosen() bool {
	return e.Chances[0]*e.Chances[2] > (1+chosenSpread)*e.Chances[1]*e.Chances[1]
}

// allow credits a cohort with an effect on its served replies, and with as much for each of the other requests.
func (c *cohort) allow(effect float64) {
	if c.Score.Effect[0] += effect; c.Score.Weight > 0 {
		c.Everyone.Score.Effect[0] += effect * c.Everyone.Score.Weight / c.Score.Weight
	}
}

// weighByPrecision makes a cohort count among others by what its coins can tell. Otherwise a time with few controls would drown those with many.
func (c *cohort) weighByPrecision() {
	if e := &c.Everyone; e.Odds > 0 {
		c.Score.scale(e.Chances[1] / e.Odds)
		e.Score.scale(e.Chances[1] / e.Odds * e.Chances[1] / e.Chances[0])
	}
}

func (s *score) perReply() (effect, variance float64) {
	effect, variance = s.effect()
	return effect / s.Reach, variance / (s.Reach * s.Reach)
}

// selection is how much less the plan did for a served reply than it would have done for any request, or zero if that is not clear.
func (c *cohorts) selection() (shortfall float64) {
	var gaps []vector // Each has a weight, and that times a gap and its square times the variance.
	for i := range c.List {
		if own := &c.List[i]; own.Everyone.chosen() && own.Score.Reach > 0 {
			served, v1 := own.Score.perReply()
			all, v2 := own.Everyone.Score.perReply()
			w := own.Everyone.Chances[1]
			gaps = append(gaps, vector{w, w * (all - served), w * w * (v1 + v2)})
		}
	}
	clearest := float64(selectionSigmas)
	for from := range gaps {
		var sum vector
		for _, gap := range gaps[from:] {
			if sum = sum.plus(gap); sum[1] > 0 && sum[1]*sum[1] > clearest*clearest*sum[2] {
				shortfall, clearest = sum[1]/sum[0], sum[1]/math.Sqrt(sum[2])
			}
		}
	}
	return shortfall
}
