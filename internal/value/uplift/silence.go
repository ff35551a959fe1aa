package uplift

import (
	"math"
	"time"
)

// Where a missing outcome is zero, a plan whose losses are not being recorded looks like one that has none.
// The untreated requests tell the two apart, since their outcomes take the same way and the plan cannot change them.

// controls counts untreated requests, and their outcomes that are not zero.
type controls struct{ Requests, Outcomes float64 }

func (c controls) plus(d controls) controls {
	return controls{c.Requests + d.Requests, c.Outcomes + d.Outcomes}
}

// An outcomeRate is the share of controls that get an outcome while recording works. It is the highest that the
// mean since the first outcome has been within memory, so a long silence does not become the norm.
// One standard error is taken off, since the highest of many looks is a lucky one.
type outcomeRate struct {
	Share float64
	At    time.Duration
}

func (r *outcomeRate) learn(now time.Duration, list []cohort) {
	var all controls
	for i := range list {
		if own := list[i].Score.Controls; all.Outcomes+own.Outcomes > 0 && own.Outcomes <= own.Requests {
			all = all.plus(own)
		}
	}
	if share := (all.Outcomes - math.Sqrt(all.Outcomes)) / all.Requests; all.Outcomes >= leastOutcomes && (share > r.Share || now-r.At > memory) {
		*r = outcomeRate{share, now}
	}
}

// recorded is the share of a window's outcomes that its controls show to have been recorded.
func (r outcomeRate) recorded(c controls) float64 {
	if c.Outcomes < leastOutcomes || r.Share == 0 {
		return 0
	}
	return min(c.Outcomes/c.Requests/r.Share, 1)
}
