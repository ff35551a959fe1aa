package uplift

import (
	"math"
	"slices"
	"time"
)

// An estimate is withheld while one arm gets more of its outcomes than the other. This file keeps that
// from fixing a plan's fate: it finds when the lopsidedness has ended, and what holds in spite of it.

// retrialSigmas is how sure a retrial must be that the shortfall has more than halved.
const retrialSigmas = 3

// A retrial looks afresh at a cell whose outcomes have been lopsided.
type retrial struct {
	Open   bool
	Charge float64 // The shortfall that the last look found.
	Gaps   gaps
	Judged time.Duration
}

// shortfall is how much more of its outcomes the treated arm lacks than the other, as a share of
// those that have come, and its standard error.
func (g *gaps) shortfall() (share, sigma float64) {
	lean, variance := g.lean()
	reach := g.Treated * g.Answered.Variance / g.Assigned.Variance
	return lean / reach, (math.Sqrt(variance) + g.Heaviest) / reach
}

// acquits takes a randomized record, and the cell's gaps. It reports that the arms have been even
// since the retrial began, so that only older evidence stands in the way of an estimate.
func (t *retrial) acquits(now time.Duration, r *Record, all *gaps, latest int64) bool {
	if t.Open {
		t.Gaps.add(now, r, latest)
	}
	if now-t.Judged < time.Second {
		return false
	}
	t.Judged, t.Open = now, t.Open && all.beyond(suspectSigmas)
	looked := all
	if t.Open {
		looked = &t.Gaps
	}
	share, sigma := looked.shortfall()
	if looked.beyond(runningUnevenSigmas) {
		*t = retrial{Open: true, Charge: share, Gaps: gaps{Since: latest + noticeLag}, Judged: now}
		return false
	}
	return t.Open && math.Abs(share)+retrialSigmas*sigma < math.Abs(t.Charge)/2
}

// despite bounds the uplift, whatever the outcomes were that one arm lacks beside the other. They are
// taken to lie in the usual range, or to be zero. baseline is the mean outcome without extra work.
func (r *reading) despite(usual extremes, baseline float64) extremes {
	e, usual := &r.since, usual.with(0)
	if !e.readable() || !(e.Reach[1][1] > 0) {
		return extremes{math.Inf(-1), math.Inf(1)}
	}
	reach, luck := e.Reach[1][1], z95*math.Sqrt(e.Weight)
	sway := usual.sway(baseline, max(luck-e.Tilt, 0), max(luck+e.Tilt, 0))
	margin := z95 * math.Sqrt(e.noise()[1][1])
	return extremes{(e.Effect[1] - margin + sway.Low) / reach, (e.Effect[1] + margin + sway.High) / reach}
}

// sway is how far an effect could move down and up, if the outcomes that either arm lacks lie in e.
func (e extremes) sway(baseline, treatedLack, othersLack float64) extremes {
	below, above := max(baseline-e.Low, 0), max(e.High-baseline, 0)
	return extremes{-max(treatedLack*below, othersLack*above), max(treatedLack*above, othersLack*below)}
}

// gaps is for a score that leaves out the requests with no outcome.
func (s *score) gaps() *gaps {
	return &gaps{Assigned: s.Assigned, Answered: tilt{s.Effect[1], (s.Shown.N + s.Expected.N) / 2}, Heaviest: s.heaviest()}
}

// heaviest is about the largest z. It grows with sampling, and with the weight of a control.
func (s *score) heaviest() float64 { return 2 * s.Assigned.Variance / s.Weight }

func (s *score) mean() float64 { return s.Expected.Y / s.Expected.N }

// sway takes the outcomes that one arm lacks to be in a range or zero, and chance to hide luck standard errors of them.
func (s *score) sway(lacking extremes, luck float64) extremes {
	lean, variance := s.gaps().lean()
	luck *= math.Sqrt(variance)
	return lacking.with(0).sway(s.mean(), max(luck+lean, 0), max(luck-lean, 0))
}

// uneven reports whether the arms have differed since some time. A long even past does not hide that.
func (c *cohorts) uneven() bool {
	var since score
	for _, own := range slices.Backward(c.List) {
		own.weighByPrecision()
		if since.join(&own.Score); since.gaps().beyond(windowUnevenSigmas) {
			return true
		}
	}
	return false
}
