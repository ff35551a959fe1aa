package dispatch

import (
	"cmp"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A round trip to the client shows a queue if it takes queuedShare of an order's time, and leastQueued.
	// It must also pass the client's distance by as much again, or by leastQueued. Less may be jitter.
	queuedShare, leastQueued = 0.25, 20 * time.Millisecond
	// Distance is the quickest round trip of the last distanceSpan or two. A queue drains far sooner, once its clients are told.
	distanceSpan = 30 * time.Second
	// After a slow order a cell runs every pauseTick, so that it notices a pause. It does so for pauseWatch,
	// which is longer than a client waits between orders.
	pauseTick, pauseWatch = 10 * time.Millisecond, 5 * time.Second
)

// pause is the latest time for which a cell was due to run and did not. A queue keeps a dispatcher busy,
// so what an order waited then shows none.
type pause struct {
	from, to        mono.Time
	ran, watchUntil mono.Time
}

func (p *pause) next() mono.Time {
	if p.ran >= p.watchUntil {
		return Never
	}
	return p.ran.Add(pauseTick)
}

// runs notes that the cell runs now, and that it was due to at the latest by due.
func (p *pause) runs(now, due mono.Time) {
	if due = max(min(due, p.next()), p.ran); p.ran != 0 && now.Sub(due) > pauseTick {
		p.from, p.to = due, now
	}
	p.ran = now
}

// queue is what a client's orders show of the way between it and the dispatcher.
type queue struct {
	// excess is by how much the latest was queued too long, or 0.
	excess time.Duration
	// The quickest round trips of the span that ends at spanEnds, and of the one before it. They are 0 before the first.
	quickest, quickestBefore time.Duration
	spanEnds                 mono.Time
}

func (q *queue) hear(now mono.Time, o *pb.Order, p *pause) {
	trip, distance := window(int64(now)-o.Sent), min(q.quickest, q.quickestBefore)
	usual := max(scale(window(o.Cutoff-o.Sent), queuedShare), leastQueued, distance+min(distance, leastQueued))
	if trip > usual {
		p.watchUntil = now.Add(pauseWatch)
	}
	paused := min(window(int64(p.to)-o.Sent), p.to.Sub(p.from))
	q.excess = max(trip-paused-usual, 0)

	if now >= q.spanEnds {
		q.quickest, q.quickestBefore, q.spanEnds = trip, cmp.Or(q.quickest, trip), now.Add(distanceSpan)
	}
	q.quickest = min(q.quickest, trip)
}
