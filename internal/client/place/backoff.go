package place

import (
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// The gap between plans starts at firstGap. An order that met congestion doubles it, up to longestGap, but only once in oneQueue.
	firstGap, longestGap, oneQueue = 50 * time.Millisecond, 2 * time.Second, 50 * time.Millisecond
	// If congestion is back before the gap is down to recentGap, it is no lone pause. The gap is then at least gapPerExcess
	// times the congestion, since each of many thin clients hears too seldom for doubling to keep up.
	gapPerExcess, recentGap = 32, firstGap / 2
	// In any case the very next plan waits drainPerExcess times the congestion, so that a queue can drain.
	drainPerExcess = 4
	// One that met none leaves gapKept of it. It ends under leastGap.
	gapKept, leastGap = 0.875, 100 * time.Microsecond
)

// backoff spaces out the plans on a line that its dispatcher calls congested. The governor's reports and cuts
// wait in the same queues as plans' calls, and a full queue also makes clients leave their cell's dispatcher.
// Only admits is safe for concurrent use. The zero value holds nothing back.
type backoff struct {
	gap, next atomic.Int64 // a time.Duration and a mono.Time
	doubled   mono.Time
}

// hear takes word of one order, which was queued for excess too long. luck is from 0 to 1, and keeps clients from returning together.
func (b *backoff) hear(now mono.Time, excess time.Duration, luck func() float64) {
	switch gap := time.Duration(b.gap.Load()); {
	case excess <= 0 && gap < leastGap:
		b.gap.Store(0)
	case excess <= 0:
		b.gap.Store(int64(scale(gap, gapKept)))
	case now.Sub(b.doubled) >= oneQueue:
		if gap > recentGap {
			gap = max(2*gap, gapPerExcess*min(excess, longestGap))
		}
		gap, b.doubled = min(max(gap, firstGap), longestGap), now
		b.next.Store(int64(now.Add(scale(max(gap, min(drainPerExcess*excess, longestGap)), 0.5+luck()))))
		b.gap.Store(int64(gap))
	}
}

// admits counts a plan that would start now, if it may.
func (b *backoff) admits(now mono.Time) bool {
	gap, next := b.gap.Load(), b.next.Load()
	return gap == 0 || int64(now) >= next && b.next.CompareAndSwap(next, int64(now)+gap)
}
