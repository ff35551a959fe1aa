package uplift

import (
	"math"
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
	treatedLack, othersLack := max(luck-e.Tilt, 0), max(luck+e.Tilt, 0)
	below, above := max(baseline-usual.Low, 0), max(usual.High-baseline, 0)
	margin := z95 * math.Sqrt(e.noise()[1][1])
	return extremes{
		(e.Effect[1] - margin - max(treatedLack*below, othersLack*above)) / reach,
		(e.Effect[1] + margin + max(treatedLack*above, othersLack*below)) / reach,
	}
}
