package ebb

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/stripe"
)

// Stats is a client's state, and its counts since it started.
type Stats struct {
	Requests []Count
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
	s.Requests, s.AddedWait = c.tally.read()
	return s
}

// tally counts endings.
type tally struct {
	stripes stripe.Set[struct {
		counts map[ending]uint64
		waited time.Duration
	}]
}

type ending struct {
	plan   string
	reason choose.Reason
}

func (t *tally) add(plan string, reason choose.Reason, waited time.Duration) {
	s := t.stripes.Lock()
	defer s.Unlock()
	if s.Value.counts == nil {
		s.Value.counts = map[ending]uint64{}
	}
	s.Value.counts[ending{plan, reason}]++
	s.Value.waited += waited
}

func (t *tally) read() (counts []Count, waited time.Duration) {
	sum := map[ending]uint64{}
	for s := range t.stripes.All() {
		for e, n := range s.counts {
			sum[e] += n
		}
		waited += s.waited
	}
	for _, e := range slices.SortedFunc(maps.Keys(sum), func(a, b ending) int {
		return cmp.Or(cmp.Compare(a.plan, b.plan), cmp.Compare(a.reason, b.reason))
	}) {
		label := Baseline
		if e.reason == choose.Enhanced {
			label = Enhanced
		}
		counts = append(counts, Count{e.plan, label, Reason(e.reason.String()), sum[e]})
	}
	return counts, waited
}
