package dispatch

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A plan is admitted if its turn at a store should come within turnPatience of the time that it has left, or sooner if it bids little.
const turnPatience = 0.25

// A plan is taken to leave a store unread while it has a count of unreadAfter, which rises as far as mostUnread.
// A read clears the count. Each finish with none adds one, and any other ending takes one off.
const unreadAfter, mostUnread = 16, 32

// lastPlaces are those of the plans that are not expected to read.
const lastPlaces = 1 << 62

// reading is one plan's use of one store. The plan reads only in its turns, and asks for each.
type reading struct {
	store *store
	order *order
	stage int
	// place orders the queue, so a plan that comes back for another turn goes before those admitted after it.
	place uint64
	// booked is its part of the store's backlog, until its first turn.
	booked time.Duration

	waiting, hasTurn, hasRead bool
	// These are of its present turn.
	turnAt  mono.Time
	slowest time.Duration
	slow    bool
}

// storesHaveRoom reports whether every store that an order reads can give it a turn soon enough.
func (c *Cell) storesHaveRoom(o *order) bool {
	for _, st := range o.stages {
		if s := st.store; s != nil && !s.leftUnreadBy(o.Plan) && s.wait(c.now) > scale(o.cutoff.Sub(c.now), turnPatience*s.usualFor(o.client.harm.service).standing(o.Order, st.cost)) {
			if !o.AskOnly {
				s.report.Refused++
			}
			return false
		}
	}
	return true
}

// wait is how long a new plan should have to wait for its turn.
func (s *store) wait(now mono.Time) time.Duration {
	opens, _ := s.window.Opens()
	ahead := s.backlog
	if s.window.Limit() < 1 { // The rest after the present turn is yet to come.
		ahead += time.Duration(s.window.Flying()) * s.lastBooked
	}
	return max(opens.Sub(now), 0) + scale(ahead, 1/s.window.Limit())
}

func (s *store) book(o *order, stage int) *reading {
	s.report.Admitted++
	if s.places++; s.leftUnreadBy(o.Plan) {
		return &reading{store: s, order: o, stage: stage, place: lastPlaces + s.places}
	}
	s.backlog += o.stages[stage].cost
	return &reading{store: s, order: o, stage: stage, place: s.places, booked: o.stages[stage].cost}
}

// leftUnreadBy reports whether a plan has lately needed no turn, as when baseline makes its read. Only reads raise
// the limit, so such plans would shut each other out for good if they were booked. Any read of theirs still needs a turn.
func (s *store) leftUnreadBy(plan string) bool { return s.unread[plan] >= unreadAfter }

// end is for a plan that has returned, or is taken to have.
func (r *reading) end(now mono.Time) {
	s, o := r.store, r.order
	unused := r.hasTurn && !r.hasRead && (o.finished || r.place > lastPlaces)
	if r.leave(now); unused {
		s.window.Refund(now.Sub(r.turnAt))
	}
	switch {
	case r.hasRead:
	case o.finished:
		if s.unread == nil || len(s.unread) >= maxPlans {
			s.unread = map[string]int{}
		}
		s.unread[o.Plan] = min(s.unread[o.Plan]+1, mostUnread)
	case s.unread[o.Plan] > 0:
		s.unread[o.Plan]--
	}
}

// hear takes a client's news. The limit falls at a turn's first slow read, without waiting for its end.
func (r *reading) hear(now mono.Time, news *pb.StoreReads) {
	s, allowed := r.store, window(r.order.Stages[r.stage].SlowReadNs)
	if news.SlowestNs > 0 || news.Failed {
		r.hasRead = true
		delete(s.unread, r.order.Plan)
	}
	if r.slowest = max(r.slowest, window(news.SlowestNs)); !r.slow && (news.Failed || r.slowest > allowed) {
		s.count(now)
		s.window.Slow(now, max(r.slowest, allowed), allowed) // A store that refuses at once must be given the same rest as one that is slow.
		r.slow = true
	}
	if news.Done {
		r.leave(now)
	}
	if news.WantsTurn && !r.waiting && !r.hasTurn {
		i := len(s.waiting)
		for i > 0 && s.waiting[i-1].place > r.place {
			i--
		}
		s.waiting, r.waiting = slices.Insert(s.waiting, i, r), true
	}
}

// leave ends the plan's turn, or its wait for one.
func (r *reading) leave(now mono.Time) {
	s := r.store
	if r.unqueue(); r.slowest > 0 {
		s.reads.Add(r.slowest)
	}
	if r.hasTurn {
		s.count(now)
		s.window.Leave(now, r.slowest > 0 && !r.slow)
	}
	r.hasTurn, r.slowest, r.slow = false, 0, false
}

func (r *reading) unqueue() {
	s := r.store
	if r.waiting {
		i := slices.Index(s.waiting, r)
		s.waiting = slices.Delete(s.waiting, i, i+1)
	}
	s.backlog, r.booked, r.waiting = s.backlog-r.booked, 0, false
}

// nextTurn is when giveTurns is due, if no news comes first.
func (c *Cell) nextTurn() mono.Time {
	next := Never
	for _, s := range c.stores {
		if at, ok := s.window.Opens(); ok && len(s.waiting) > 0 {
			next = min(next, at)
		}
	}
	return next
}

// giveTurns fills the stores' windows. It drops the plans that could no longer finish, so that they cost the store nothing.
func (c *Cell) giveTurns() {
	for _, s := range c.stores {
		for len(s.waiting) > 0 && s.window.HasRoom(c.now) {
			r := s.waiting[0]
			o, booked := r.order, r.booked
			switch r.unqueue(); {
			case o.over:
			case c.now.Add(booked/2+o.stages[r.stage].fixedAfter) > o.cutoff:
				c.drop(o)
			default:
				s.count(c.now)
				s.window.Enter(c.now)
				s.lastBooked, r.hasTurn, r.turnAt = booked, true, c.now
				c.tell(o.client, &pb.ToClient{Id: o.id, Start: true, Turn: uint32(r.stage + 1)})
			}
		}
	}
}
