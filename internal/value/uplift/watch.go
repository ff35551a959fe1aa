package uplift

import (
	"math"
	"time"
)

// A watch is what an Estimator keeps of a cell beside its evidence. Every cell has one.
type watch struct {
	Name    Cell // as last spelt
	Used    time.Duration
	Own     curve // Of the cell's records alone; see apart.go.
	Hints   span
	Gaps    gaps
	Retrial retrial
	Cohorts cohorts
	// The outcomes of the replies that the plan enhanced, and of the others.
	Enhanced, Plain repeats
	// Carried says that its records are newer than those of the backup that the other cells came from.
	Carried bool
}

// copyFrom is as [cohorts.copyFrom].
func (w *watch) copyFrom(from *watch) {
	own := w.Cohorts
	*w = *from
	own.copyFrom(&from.Cohorts)
	w.Cohorts = own
}

// gaps tests whether the coin has a say in which of a cell's requests get an outcome.
type gaps struct {
	// Since is the issue time of the first assignments that count. An earlier one's outcome may
	// come without its notice.
	Since int64
	// Began is when the first record came, and Counted when a notice last counted. These are on the steady clock.
	Began, Counted     time.Duration
	Assigned, Answered tilt
	Heaviest           float64
	Treated            float64 // Σ z over the treated that were assigned.
}

// A tilt is a sum of requests' z, and its variance.
type tilt struct{ Sum, Variance float64 }

func (t tilt) plus(u tilt) tilt { return tilt{t.Sum + u.Sum, t.Variance + u.Variance} }

// noticeLag is how many seconds a notice may be behind the latest.
const noticeLag = 5

// Notices that are all too early to count for longestSkip show that the clock has gone back.
const longestSkip = 2 * noticeLag * time.Second

// add takes a randomized record. latest is the issue time of the latest notice.
func (g *gaps) add(now time.Duration, r *Record, latest int64) {
	switch {
	case g.Began == 0:
		g.Began, g.Counted = now, now
	case now-g.Began > memory:
		*g = gaps{Since: latest + noticeLag}
	case r.First && r.Issued < g.Since && now-g.Counted > longestSkip:
		g.Since, g.Counted = min(g.Since, latest+noticeLag), now
	}
	if r.Issued < g.Since {
		return
	}
	z, zz := r.contrast()
	g.Heaviest = max(g.Heaviest, math.Abs(z))
	if r.First {
		g.Treated, g.Counted = g.Treated+max(z, 0), now
		g.Assigned = g.Assigned.plus(tilt{z, zz})
	}
	if r.HasOutcome {
		g.Answered = g.Answered.plus(tilt{z, zz})
	}
}

// beyond reports whether the requests with no outcome lean to one arm by more than so many standard
// errors. A few requests are forgiven, since a few are far from normally distributed.
func (g *gaps) beyond(sigmas float64) bool {
	lean, variance := g.lean()
	return math.Abs(lean) > sigmas*math.Sqrt(variance)+sigmas*sigmas/5*g.Heaviest
}

// lean is the sum of z over the requests with no outcome, less their part of the sum over all.
func (g *gaps) lean() (lean, variance float64) {
	missing := tilt{g.Assigned.Sum - g.Answered.Sum, math.Abs(g.Assigned.Variance - g.Answered.Variance)}
	share := missing.Variance / (missing.Variance + g.Answered.Variance)
	return (1-share)*missing.Sum - share*g.Answered.Sum, (1-share)*(1-share)*missing.Variance + share*share*g.Answered.Variance
}
