package sched

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Book takes or refuses a whole stage before its plan starts. It is for work
// that has no other host to go to, such as a shard's, which would otherwise be
// refused only after the stages before it had been paid for.
func (s *Scheduler) Book(now mono.Time, k Key, t *pb.LaneTicket) {
	s.Advance(now)
	b := s.newItem(now, k, t)
	if !s.open(now) || !wellFormed(t) || s.full() || !s.budget.allows(false) || !s.canDraw(now, b) || !s.fits(now, b) {
		s.fx.Refuse(k)
		return
	}
	s.bookings = append(s.bookings, b)
	s.due(b.finishBy)
	s.fx.Offer(k, 0, b.cost)
}

// fits reports whether the spare time before a booking's end should cover all
// that is ahead of it, and whether the time after its work arrives covers its own.
func (s *Scheduler) fits(now mono.Time, b *item) bool {
	if s.bookedMean == 0 {
		s.bookedMean = b.Priority
	}
	s.bookedMean += (b.Priority - s.bookedMean) / 32
	room := s.usage.spareCores() * min(BookBase+BookPerWorth*b.Priority/max(s.bookedMean, 1e-12), BookMost)

	ahead := s.backlog(s.free()) * time.Duration(s.cfg.Cores)
	for _, other := range s.bookings {
		ahead += other.cost
	}
	for _, j := range s.jobs {
		ahead += j.left()
	}
	return float64(ahead+b.cost) <= room*float64(b.finishBy.Sub(now)) &&
		float64(b.cost) <= s.usage.spareCores()*float64(b.finishBy.Sub(b.startBy))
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
