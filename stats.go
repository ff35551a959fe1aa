package ebb

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client"
)

// Stats is a client's state, and its counts since it started.
type Stats struct {
	Requests []Count
	// Failures divides the requests whose reason is "failed" by their cause.
	Failures []Failure
	// AddedWait is the total time for which finished baselines were held for a plan.
	AddedWait time.Duration
	// Holds divides that time by plan, and by the length of each wait.
	Holds []Holds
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

// Holds is a histogram of the time for which replies were held, over the N requests that concern Plan.
type Holds struct {
	Plan string
	N    uint64
	Sum  time.Duration
	// AtMost counts the replies that were held for no longer than each key.
	AtMost map[time.Duration]uint64
}

func cumulative(h client.Holds) Holds {
	sum := Holds{Plan: h.Plan, Sum: h.Sum, AtMost: map[time.Duration]uint64{}}
	for i, n := range h.Buckets {
		if sum.N += n; i < len(client.HoldBounds) {
			sum.AtMost[client.HoldBounds[i]] = sum.N
		}
	}
	return sum
}

// Failure is a struct with the fields Plan, Cause and N: how many times a plan failed for
// one cause. Causes are a fixed set of strings, which docs/metrics.md lists.
type Failure = failure.Count

// Stats reads the client's state.
func (c *Client) Stats() Stats {
	if c == nil {
		return Stats{Off: true}
	}
	now, session := mono.Now(), c.core.Session().Stats()
	s := Stats{PendingRecords: session.Pending, DroppedRecords: session.Dropped, Off: c.core.Off()}
	if session.Renewed != 0 {
		s.LeaseAge, s.LeaseLeft = now.Sub(session.Renewed), max(0, session.Expires.Sub(now))
	}
	s.Failures = c.core.Failures()
	counts, holds := c.core.Endings()
	for _, h := range holds {
		s.AddedWait, s.Holds = s.AddedWait+h.Sum, append(s.Holds, cumulative(h))
	}
	for _, n := range counts {
		s.Requests = append(s.Requests, Count{n.Plan, labelOf(n.Reason), Reason(n.Reason.String()), n.N})
	}
	return s
}
