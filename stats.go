package ebb

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
)

// Stats is a client's state, and its counts since it started.
type Stats struct {
	Requests []Count
	// AddedWait is the total time for which finished baselines were held for a plan.
	AddedWait time.Duration
	// LeaseAge is the time since the lease was renewed, and LeaseLeft the time that
	// it still runs. Both are zero before the first.
	LeaseAge, LeaseLeft time.Duration
	// PendingRecords await the ledger. DroppedRecords were given up unacknowledged.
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

// tally counts endings. It is striped, so that many cores seldom share a lock.
type tally [16]struct {
	mu     sync.Mutex
	counts map[ending]uint64
	waited time.Duration
	_      [40]byte // fills the cache line
}

type ending struct {
	plan   string
	reason choose.Reason
}

func (t *tally) add(plan string, reason choose.Reason, waited time.Duration) {
	s := &t[rand.N(len(t))]
	for !s.mu.TryLock() {
		if s = &t[rand.N(len(t))]; s == &t[0] {
			s.mu.Lock()
			break
		}
	}
	defer s.mu.Unlock()
	if s.counts == nil {
		s.counts = map[ending]uint64{}
	}
	s.counts[ending{plan, reason}]++
	s.waited += waited
}

func (t *tally) read() (counts []Count, waited time.Duration) {
	sum := map[ending]uint64{}
	for i := range t {
		s := &t[i]
		s.mu.Lock()
		for e, n := range s.counts {
			sum[e] += n
		}
		waited += s.waited
		s.mu.Unlock()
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
