package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/place"
	"github.com/lanternfeed/ebb/internal/sched"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// laneConn is one connection from a client to a gate. Its methods are the frames
// of a lane: each sends one, and says what the other end does with it. A client
// that is not connected has a nil laneConn, on which nothing is sent.
type laneConn struct {
	connection
	lane *lane
	// Set at the far end:
	gate   *gate
	number uint64
}

func (l *laneConn) key(id uint64) sched.Key { return sched.Key{Lane: l.number, Call: id} }

func (l *laneConn) send(do func()) {
	if l != nil {
		l.near.send(do)
	}
}

func (l *laneConn) ticket(t *pb.LaneTicket) {
	l.send(func() {
		l.gate.sched.Ticket(l.gate.now, l.key(t.GetId()), t)
		l.gate.rearm()
	})
}

func (l *laneConn) book(t *pb.LaneTicket) {
	l.send(func() {
		l.gate.sched.Book(l.gate.now, l.key(t.GetId()), t)
		l.gate.rearm()
	})
}

func (l *laneConn) cancel(id uint64) {
	l.send(func() {
		l.gate.sched.Cancel(l.gate.now, l.key(id))
		l.gate.rearm()
	})
}

func (l *laneConn) call(id uint64, p payload, t *pb.LaneTicket) {
	l.send(func() {
		l.gate.take(l.key(id), p, t)
		l.gate.rearm()
	})
}

func (l *laneConn) blame() {
	l.send(func() {
		l.gate.sched.Blame(l.gate.now)
		l.gate.rearm()
	})
}

func (l *laneConn) greet() {
	leaving := l.gate.leaving
	l.far.send(func() { l.lane.setState(!leaving, leaving) })
}

func (l *laneConn) offer(id uint64, held, run time.Duration) {
	l.far.send(func() {
		if a := l.lane.client.attempt(id >> place.IDBits); a != nil {
			a.place.Offer(a.client.now, l.lane, id, held, run)
			a.rearm()
		}
	})
}

func (l *laneConn) refuse(id uint64, stayAway time.Duration) {
	l.far.send(func() {
		if stayAway > 0 {
			l.lane.restUntil = l.lane.client.now.Add(stayAway)
		}
		if a := l.lane.client.attempt(id >> place.IDBits); a != nil {
			a.place.Refuse(a.client.now, l.lane, id)
			a.rearm()
		}
	})
}

func (l *laneConn) reply(id uint64, whole bool) {
	l.far.send(func() {
		if a := l.lane.client.attempt(id >> place.IDBits); a != nil {
			a.replied(l.lane, id, whole)
		}
	})
}
