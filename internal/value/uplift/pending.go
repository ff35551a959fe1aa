package uplift

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	pendingSeconds = 5
	// The latest requests lack outcomes if they have under pendingRatio of the earlier ones' share,
	// by pendingSigmas standard errors, and that is over leastPending of all outcomes.
	pendingRatio, pendingSigmas, leastPending = 0.8, 4.5, 0.02
)

// answered counts the requests of some time, and their outcomes.
type answered struct{ requests, outcomes float64 }

func (a answered) plus(k float64, b answered) answered {
	return answered{a.requests + k*b.requests, a.outcomes + k*b.outcomes}
}

func (a answered) rate() float64 { return a.outcomes / a.requests }

// Pending is the outcomes that seem to be still on their way.
type Pending struct {
	// The requests from Since on have clearly fewer outcomes than earlier ones.
	Since time.Time `json:"since"`
	// Share is how many they lack, of all that the period would have. It is too low if the earlier ones lack some too.
	Share float64 `json:"share"`
}

// Pending returns nil if the latest requests have about as many outcomes as the others.
func (t *Tally) Pending() *Pending {
	t.notices.settleAll(t.count)
	times := slices.Sorted(maps.Keys(t.answered))
	var all, before answered
	for _, a := range t.answered {
		all = all.plus(1, a)
	}
	var pending *Pending
	clearest := pendingSigmas
	for _, at := range times {
		after := all.plus(-1, before)
		sigmas := (before.rate() - after.rate()) / math.Sqrt(all.rate()*(1/before.requests+1/after.requests))
		if share := 1 - all.rate()/before.rate(); sigmas > clearest && after.rate() < pendingRatio*before.rate() && share > leastPending {
			pending, clearest = &Pending{time.Unix(at*pendingSeconds, 0).UTC(), share}, sigmas
		}
		before = before.plus(1, t.answered[at])
	}
	return pending
}
