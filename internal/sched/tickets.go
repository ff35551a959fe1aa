package sched

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Ticket queues a request for a core. It is refused at once if it cannot be
// met. One that merely waits too long is dropped without a word, since its
// client keeps the same time.
func (s *Scheduler) Ticket(now mono.Time, k Key, t *pb.LaneTicket) {
	s.enqueue(now, k, t, &s.tickets)
}

func (s *Scheduler) enqueue(now mono.Time, k Key, t *pb.LaneTicket, queue *[]*item) {
	s.Advance(now)
	if !s.cfg.Unsliced && s.ServesBaseline() {
		if s.dismiss(k) {
			return
		}
		switch full := s.chatter.count(); {
		case full > 1:
			s.fx.Refuse(k, stayAway(s.IdleShare()))
			return
		case full > freshChatter && !t.Committed:
			s.fx.Refuse(k, 0)
			return
		}
	}
	it := s.newItem(now, k, t)
	it.startBy = min(it.startBy, it.finishBy.Add(-it.cost-s.answerTime))
	if !s.open(now) || !wellFormed(t) || it.startBy < now || !s.canDraw(now, it) {
		s.fx.Refuse(k, 0)
		return
	}
	at, _ := slices.BinarySearchFunc(*queue, it, byRank)
	*queue = slices.Insert(*queue, at, it)
	if last := len(*queue) - 1; s.full() {
		s.fx.Refuse((*queue)[last].key, 0)
		*queue = slices.Delete(*queue, last, last+1)
	}
	s.Advance(now)
}

func (s *Scheduler) full() bool {
	return len(s.tickets)+len(s.requests)+len(s.bookings)+len(s.jobs) > MaxHeld*s.cfg.Cores
}

// canDraw reports whether the caps have room for an item. If not, the demand is
// noted, so that this gate's slice can grow.
func (s *Scheduler) canDraw(now mono.Time, it *item) bool {
	for _, d := range it.Draws {
		if !s.buckets.Has(now, d.Cap, d.Amount) {
			s.meter.Drawn(d.Cap, d.Amount, 0)
			return false
		}
	}
	return true
}

// stillWanted returns a queue less what has waited too long, or can no longer be admitted.
func (s *Scheduler) stillWanted(now mono.Time, queue []*item) []*item {
	open := s.open(now)
	return slices.DeleteFunc(queue, func(t *item) bool {
		switch {
		case now >= t.finishBy:
			return true
		case t.offeredAt != 0:
			return false
		case now > t.startBy:
			return true
		case !open:
			s.fx.Refuse(t.key, 0)
			return true
		}
		return false
	})
}

// offer offers each core that is free, or will be by the time that an answer
// can arrive, to the best ticket.
func (s *Scheduler) offer(now mono.Time, free int) {
	if len(s.tickets) == 0 {
		return
	}
	// From far clients, one offer at a time would leave the cores idle for most of
	// each round trip. So offers go on until the work expected covers a few.
	short := time.Duration(free) * offerTrips * s.answerTime
	for _, j := range s.jobs {
		if short -= j.left(); !s.endsSoon(now, j) {
			free--
		}
	}
	if short <= 0 && len(s.jobs) > 0 && s.jobs[0].running {
		s.due(now.Add(max(-short, offerGrace/4)))
	}
	patience := 2*s.answerTime + offerGrace
	for _, t := range s.tickets {
		if lapse := t.offeredAt.Add(patience); t.offeredAt != 0 && now < lapse {
			free, short = free-1, short-s.expectedOf(t)
			s.due(lapse)
		}
	}
	for _, t := range s.tickets {
		s.due(t.finishBy)
		switch {
		case free <= 0 && short <= 0 || t.offeredAt != 0:
		case !s.budget.allows(t.Committed):
			s.due(now.Add(budgetPoll))
		default:
			free, short = free-1, short-s.expectedOf(t)
			t.offeredAt = now
			s.due(now.Add(patience))
			s.fx.Offer(t.key, now.Sub(t.arrived), t.cost)
		}
	}
}

// endsSoon reports whether a job should be done within an answer time. One that
// has overrun its cost by as much is not counted on.
func (s *Scheduler) endsSoon(now mono.Time, j *item) bool {
	left := j.cost - j.ran
	if !j.running || left < -s.answerTime {
		return false
	}
	if left > s.answerTime {
		s.due(now.Add(left - s.answerTime))
		return false
	}
	return true
}

// expectedOf is how much work an offer should bring, given that some are declined.
func (s *Scheduler) expectedOf(t *item) time.Duration {
	return time.Duration(float64(t.cost) * max(1-s.declined, leastAccepted))
}

// answered learns how long clients take to answer an offer, and how often they
// decline it, which is 1 or 0 this time.
func (s *Scheduler) answered(now mono.Time, t *item, declined float64) {
	if t.offeredAt != 0 {
		s.declined += (declined - s.declined) / 32
		s.answerTime += (min(now.Sub(t.offeredAt), maxAnswerTime) - s.answerTime) / 16
	}
}

// backlog is how long the baseline calls already here will keep every shared core.
func (s *Scheduler) backlog(free int) time.Duration {
	return time.Duration(max(0, 1-free)) * s.usage.callTime() / time.Duration(s.cfg.Cores)
}
