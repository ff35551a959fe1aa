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
	// Healing takes about eight gaps, so a gap lets through at least one in mostThinned of the plans that are wanted.
	// Those are counted over wantedSpan. Where that is not enough, the wait after each congestion does the rest.
	mostThinned, wantedSpan = 128, 250 * time.Millisecond
)

// backoff spaces out the plans on a line that its dispatcher calls congested. The governor's reports and cuts
// wait in the same queues as plans' calls, and a full queue also makes clients leave their cell's dispatcher.
// Only admits is safe for concurrent use. The zero value holds nothing back.
type backoff struct {
	gap, next            atomic.Int64 // a time.Duration and a mono.Time
	heardAt, congestedAt mono.Time
	lasting              bool // No order has been quick since then.
	// wanted counts the plans that have asked to start since countedAt. Before that they came wantedEvery apart, if that is not zero.
	wanted      atomic.Int64
	countedAt   mono.Time
	wantedEvery time.Duration
}

// widest is the longest gap that the line's demand calls for.
func (b *backoff) widest() time.Duration {
	if b.wantedEvery == 0 {
		return longestGap
	}
	return min(max(mostThinned*b.wantedEvery, firstGap), longestGap)
}

func (b *backoff) count(now mono.Time) {
	if span := now.Sub(b.countedAt); span >= wantedSpan {
		b.wantedEvery, b.countedAt = min(span/time.Duration(max(b.wanted.Swap(0), 1)), longestGap), now
	}
}

// hear takes word of one order, which was queued for excess too long. luck is from 0 to 1, and keeps clients from returning together.
func (b *backoff) hear(now mono.Time, excess time.Duration, luck func() float64) {
	since := now.Sub(b.heardAt)
	b.heardAt = now
	b.count(now)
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
		gap, b.congestedAt, b.lasting = min(max(gap, firstGap), b.widest()), now, true
		b.next.Store(int64(now.Add(scale(min(max(gap, wait), longestGap), 0.5+luck()))))
		b.gap.Store(int64(gap))
	}
}

// admits counts a plan that would start now, if it may.
func (b *backoff) admits(now mono.Time) bool {
	b.wanted.Add(1)
	gap, next := b.gap.Load(), b.next.Load()
	return gap == 0 || int64(now) >= next && b.next.CompareAndSwap(next, int64(now)+gap)
}
