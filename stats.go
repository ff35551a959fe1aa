package ebb

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/failure"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/stripe"
)

// Stats is a client's state, and its counts since it started.
type Stats struct {
	Requests []Count
	// Failures divides the requests whose reason is "failed" by their cause.
	Failures []Failure
	// AddedWait is the total time for which finished baselines were held for a plan.
	AddedWait time.Duration
	// LeaseAge is the time since the lease was renewed, and LeaseLeft the time that
	// it still runs. Both are zero before the first.
	LeaseAge, LeaseLeft time.Duration
	// PendingRecords await the ledger. DroppedRecords counts the outcomes given up
	// unacknowledged, and the tokens that the ledger was not told of for lack of room.
	PendingRecords int
	DroppedRecords uint64
	Off            bool
}

// Count is how many requests ended for one reason. Plan is the plan that the
// reason concerns, if any.
type Count struct {
	Plan   string
	Label  Label
	Reason Reason
	N      uint64
}

// Failure is a struct with the fields Plan, Cause and N: how many times a plan failed for
// one cause. Causes are a fixed set of strings, which docs/metrics.md lists.
type Failure = failure.Count

// Stats reads the client's state.
func (c *Client) Stats() Stats {
	if c == nil {
		return Stats{Off: true}
	}
	now, session := mono.Now(), c.session.Stats()
	s := Stats{PendingRecords: session.Pending, DroppedRecords: session.Dropped, Off: c.off.Load()}
	if session.Renewed != 0 {
		s.LeaseAge, s.LeaseLeft = now.Sub(session.Renewed), max(0, session.Expires.Sub(now))
	}
	s.Failures = c.failures.Counts()
	s.Requests, s.AddedWait = c.tally.read()
	return s
}

// tally counts endings, by the plan that they concern.
type tally struct {
	stripes stripe.Set[endings]
}

type endings struct {
	byPlan map[string]*[choose.Reasons]uint64
	waited time.Duration
}

func (e *endings) of(plan string) *[choose.Reasons]uint64 {
	counts := e.byPlan[plan]
	if counts == nil {
		if e.byPlan == nil {
			e.byPlan = map[string]*[choose.Reasons]uint64{}
		}
		counts = new([choose.Reasons]uint64)
		e.byPlan[plan] = counts
	}
	return counts
}

func (t *tally) add(plan string, reason choose.Reason, waited time.Duration) {
	s := t.stripes.Lock()
	defer s.Unlock()
	s.Value.of(plan)[reason]++
	s.Value.waited += waited
}

func (t *tally) read() (counts []Count, waited time.Duration) {
	var sum endings
	for s := range t.stripes.All() {
		for plan, byReason := range s.byPlan {
			for reason, n := range byReason {
				sum.of(plan)[reason] += n
			}
		}
		waited += s.waited
	}
	for _, plan := range slices.Sorted(maps.Keys(sum.byPlan)) {
		for reason := range choose.Reasons {
			if n := sum.byPlan[plan][reason]; n > 0 {
				counts = append(counts, Count{plan, labelOf(reason), Reason(reason.String()), n})
			}
		}
	}
	return counts, waited
}
