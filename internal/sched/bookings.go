package sched

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Book queues a request for a whole stage, before its plan starts. It is for work
// that has no other host to go to, such as a shard's, which would otherwise be
// refused only after the stages before it had been paid for. Like a ticket, it
// waits its turn by value.
func (s *Scheduler) Book(now mono.Time, k Key, t *pb.LaneTicket) {
	if wellFormed(t) {
		s.noteBid(t.Priority)
	}
	s.enqueue(now, k, t, &s.requests)
}

// noteBid follows the usual bid. Values are skewed, so one bid counts only so far,
// unless the usual one is on another scale altogether.
func (s *Scheduler) noteBid(bid float64) {
	usual := max(cmp.Or(s.usualBid, bid), bid/otherScale)
	s.usualBid = usual + (min(bid, highestBid*usual)-usual)*bidGain
}

// takeBookings takes the most valuable requests that fit.
func (s *Scheduler) takeBookings(now mono.Time, free int) {
	if len(s.requests) == 0 {
		return
	}
	ahead := s.backlog(free) * time.Duration(s.cfg.Cores)
	for _, b := range s.bookings {
		ahead += b.cost
	}
	for _, j := range s.jobs {
		ahead += j.left()
	}
	s.requests = slices.DeleteFunc(s.requests, func(b *item) bool {
		room := s.roomFor(b) * s.usage.spareCores()
		// The spare time before its end should cover all that is ahead of it, and itself.
		// And however long that is, only a few usual bookings may be ahead of it.
		if !s.budget.allows(false) || float64(ahead) > bookAhead*float64(s.cfg.Cores)*float64(b.cost)/b.Units ||
			float64(ahead+b.cost) > room*float64(b.finishBy.Sub(now)) {
			s.due(min(b.startBy+1, now.Add(budgetPoll)))
			return false
		}
		ahead += b.cost
		s.bookings = append(s.bookings, b)
		s.due(b.finishBy)
		s.fx.Offer(b.key, now.Sub(b.arrived), b.cost)
		return true
	})
}

// roomFor is the share of the spare time in its window that a booking may count on.
// One that bids low is taken only by a shard with little else to do, which keeps
// the room for the few that bid high.
func (s *Scheduler) roomFor(b *item) float64 {
	if s.usualBid == 0 {
		return bookRoom
	}
	return bookRoom * min(math.Sqrt(b.Priority/s.usualBid), boldestBooking)
}

// redeem moves a job's cost out of its booking, and reports whether it had one.
func (s *Scheduler) redeem(j *item) bool {
	b := find(s.bookings, Key{j.key.Lane, j.Booking})
	if b == nil {
		return false
	}
	b.cost = max(0, b.cost-j.cost)
	return true
}

// expireBookings keeps a booking for as long again as its window, since its
// plan may still be in time, and is normally cancelled well before.
func (s *Scheduler) expireBookings(now mono.Time) {
	s.bookings = slices.DeleteFunc(s.bookings, func(b *item) bool {
		end := b.finishBy.Add(b.finishBy.Sub(b.arrived))
		if now < end {
			s.due(end)
		}
		return now >= end
	})
}
