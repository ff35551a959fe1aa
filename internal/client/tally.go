package client

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/stripe"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Count is how many requests that concern a plan ended for one reason.
type Count struct {
	Plan   string
	Reason choose.Reason
	N      uint64
}

// Endings counts the requests so far, and sums the time for which finished baselines were held.
func (c *Client) Endings() ([]Count, time.Duration) { return c.tally.read() }

// Failures divides the requests that failed by their cause.
func (c *Client) Failures() []failure.Count { return c.failures.Counts() }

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
				counts = append(counts, Count{plan, reason, n})
			}
		}
	}
	return counts, waited
}
