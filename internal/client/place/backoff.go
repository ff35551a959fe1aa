package place

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// The gap between plans is from firstGap to longestGap. Orders that are answered within oneQueue count as one.
	firstGap, longestGap, oneQueue = 50 * time.Millisecond, 2 * time.Second, 50 * time.Millisecond
	// After congestion, the very next plan waits waitAfterPause times as long, so that a queue can drain.
	waitAfterPause = 4
	// Congestion is no lone pause if it meets two orders in a row, or a gap of over lastingGap. The gap then doubles, and is at
	// least gapPerExcess times the congestion, since each of many thin clients hears too seldom for doubling to keep up.
	lastingGap, gapPerExcess = 4 * firstGap, 32
	// An order that met none halves the gap for each gapHalves since the last, but leaves from leastKept to mostKept of it. It ends under leastGap.
	gapHalves, leastGap = 500 * time.Millisecond, 100 * time.Microsecond
	leastKept, mostKept = 0.6, 0.875
)

// backoff spaces out the plans on a line that its dispatcher calls congested. The governor's reports and cuts
// wait in the same queues as plans' calls, and a full queue also makes clients leave their cell's dispatcher.
// Only admits is safe for concurrent use. The zero value holds nothing back.
type backoff struct {
	gap, next            atomic.Int64 // a time.Duration and a mono.Time
	heardAt, congestedAt mono.Time
	lasting              bool // No order has been quick since then.
}

// hear takes word of one order, which was queued for excess too long. luck is from 0 to 1, and keeps clients from returning together.
func (b *backoff) hear(now mono.Time, excess time.Duration, luck func() float64) {
	since := now.Sub(b.heardAt)
	b.heardAt = now
	switch gap := time.Duration(b.gap.Load()); {
	case excess <= 0:
		if b.lasting = false; gap < leastGap {
			gap = 0
		}
		b.gap.Store(int64(scale(gap, min(max(math.Exp2(-since.Seconds()/gapHalves.Seconds()), leastKept), mostKept))))
	case now.Sub(b.congestedAt) >= oneQueue:
		wait := waitAfterPause * min(excess, longestGap)
		if b.lasting || gap > lastingGap {
			gap = max(2*gap, gapPerExcess*min(excess, longestGap))
		}
		gap, b.congestedAt, b.lasting = min(max(gap, firstGap), longestGap), now, true
		b.next.Store(int64(now.Add(scale(min(max(gap, wait), longestGap), 0.5+luck()))))
		b.gap.Store(int64(gap))
	}
}

// admits counts a plan that would start now, if it may.
func (b *backoff) admits(now mono.Time) bool {
	gap, next := b.gap.Load(), b.next.Load()
	return gap == 0 || int64(now) >= next && b.next.CompareAndSwap(next, int64(now)+gap)
}
