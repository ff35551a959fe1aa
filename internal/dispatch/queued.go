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
	// It counts once steadyTrips have been within steadyShare of it, since a client may have joined during a queue.
	steadyTrips, steadyShare = 4, 0.2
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
	excess   time.Duration
	distance distance
}

func (q *queue) hear(now mono.Time, o *pb.Order, p *pause) {
	trip, distance := window(int64(now)-o.Sent), q.distance.known()
	usual := max(scale(window(o.Cutoff-o.Sent), queuedShare), leastQueued, distance+min(distance, leastQueued))
	if trip > usual {
		p.watchUntil = now.Add(pauseWatch)
	}
	paused := min(window(int64(p.to)-o.Sent), p.to.Sub(p.from))
	q.excess = max(trip-paused-usual, 0)
	q.distance.hear(now, trip)
}

// distance is the part of a client's round trips that is no queue.
type distance struct {
	// The quickest of the span that ends at spanEnds, and of the one before it. They are 0 before the first.
	quickest, quickestBefore time.Duration
	spanEnds                 mono.Time
	// steady counts those that were near the least of the two, since that last changed much.
	steady int
}

func (d *distance) least() time.Duration { return min(d.quickest, d.quickestBefore) }

func (d *distance) known() time.Duration {
	if d.steady < steadyTrips {
		return 0
	}
	return d.least()
}

func (d *distance) hear(now mono.Time, trip time.Duration) {
	near := func(other time.Duration) bool { return (other - d.least()).Abs() <= scale(d.least(), steadyShare) }
	before := d.least()
	if now >= d.spanEnds {
		d.quickest, d.quickestBefore, d.spanEnds = trip, cmp.Or(d.quickest, trip), now.Add(distanceSpan)
	}
	if d.quickest = min(d.quickest, trip); !near(before) {
		d.steady = 0
	}
	if near(trip) {
		d.steady++
	}
}
