package sched

import (
	"cmp"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// item is a ticket, a booking or a job. A ticket becomes a job when its work arrives.
type item struct {
	*pb.LaneTicket
	key Key

	cost       time.Duration // as this host expects it; for a booking, what is left
	arrived    mono.Time
	startBy    mono.Time
	finishBy   mono.Time
	handBackAt mono.Time
	offeredAt  mono.Time // zero while it waits

	ran                       time.Duration
	started, running, aborted bool
}

func (s *Scheduler) newItem(now mono.Time, k Key, t *pb.LaneTicket) *item {
	it := &item{
		LaneTicket: t, key: k, arrived: now,
		cost:       s.costs.expect(now, t),
		finishBy:   now.Add(window(t.FinishWithinNs)),
		startBy:    now.Add(window(t.StartWithinNs)),
		handBackAt: Never,
	}
	if t.HandBackAfterNs > 0 {
		it.handBackAt = now.Add(window(t.HandBackAfterNs))
	}
	return it
}

func window(ns int64) time.Duration { return min(max(time.Duration(ns), 0), maxWindow) }

// wellFormed rejects numbers that would poison the sums that they go into.
func wellFormed(t *pb.LaneTicket) bool {
	const most = 1e15
	for _, d := range t.Draws {
		if !(d.Amount >= 0 && d.Amount < most) {
			return false
		}
	}
	return t.Units > 0 && t.Units < most && t.Priority >= 0 && t.Priority < most
}

func (it *item) left() time.Duration { return max(0, it.cost-it.ran) }

func find(items []*item, k Key) *item {
	for _, it := range items {
		if it.key == k {
			return it
		}
	}
	return nil
}

// byRank orders tickets, the first to be served first. Plans that have begun go
// before all others, most urgent first, so that work begun is work finished. The
// rest compete on value.
func byRank(a, b *item) int {
	switch {
	case a.Committed && b.Committed:
		return cmp.Compare(a.startBy, b.startBy)
	case a.Committed:
		return -1
	case b.Committed:
		return 1
	}
	return byValue(a, b)
}

func byValue(a, b *item) int { return cmp.Compare(b.Priority, a.Priority) }
