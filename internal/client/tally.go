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

// HoldBounds are the upper bounds of a Holds's buckets.
var HoldBounds = [...]time.Duration{0, 1e6, 2e6, 5e6, 10e6, 15e6, 20e6, 30e6, 50e6, 100e6, 200e6, 500e6, 1e9}

// Holds is a histogram of the time for which the replies that concern a plan were held.
type Holds struct {
	Plan string
	// Buckets counts those up to each of HoldBounds and over the one before, and then the rest.
	Buckets [len(HoldBounds) + 1]uint64
	Sum     time.Duration
}

// Endings counts the requests so far, and the times for which their finished baselines were held.
func (c *Client) Endings() ([]Count, []Holds) { return c.tally.read() }

// Failures divides the requests that failed by their cause.
func (c *Client) Failures() []failure.Count { return c.failures.Counts() }

// tally counts endings, by the plan that they concern.
type tally struct {
	stripes stripe.Set[endings]
}

type endings struct {
	byPlan map[string]*planEndings
}

type planEndings struct {
	byReason [choose.Reasons]uint64
	holds    Holds
}

func (e *endings) of(plan string) *planEndings {
	counts := e.byPlan[plan]
	if counts == nil {
		if e.byPlan == nil {
			e.byPlan = map[string]*planEndings{}
		}
		counts = &planEndings{holds: Holds{Plan: plan}}
		e.byPlan[plan] = counts
	}
	return counts
}

func (t *tally) add(plan string, reason choose.Reason, held time.Duration) {
	bucket, _ := slices.BinarySearch(HoldBounds[:], held)
	s := stripe.Lock(&t.stripes)
	defer s.Unlock()
	counts := s.Value.of(plan)
	counts.byReason[reason]++
	counts.holds.Buckets[bucket]++
	counts.holds.Sum += held
}

func (t *tally) read() (counts []Count, holds []Holds) {
	var all endings
	for s := range stripe.All(&t.stripes) {
		for plan, part := range s.byPlan {
			sum := all.of(plan)
			for reason, n := range part.byReason {
				sum.byReason[reason] += n
			}
			for bucket, n := range part.holds.Buckets {
				sum.holds.Buckets[bucket] += n
			}
			sum.holds.Sum += part.holds.Sum
		}
	}
	for _, plan := range slices.Sorted(maps.Keys(all.byPlan)) {
		holds = append(holds, all.byPlan[plan].holds)
		for reason := range choose.Reasons {
			if n := all.byPlan[plan].byReason[reason]; n > 0 {
				counts = append(counts, Count{plan, reason, n})
			}
		}
	}
	return counts, holds
}
