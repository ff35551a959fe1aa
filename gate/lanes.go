package gate

import (
	"net"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/lanewire"
	"github.com/lanternfeed/ebb/internal/link"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/sched"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// MaxClients is how many clients may be connected. More are hung up on.
	MaxClients = 8192
	// maxTicket is the size limit of a ticket, which is kept while it waits.
	maxTicket = 4096
)

// serve reads one client's lane.
func (g *Gate) serve(conn net.Conn) {
	if err := transport.Check(conn, transport.Client, transport.Gate); err != nil {
		g.cfg.Logger.Debug("ebb gate: refused a connection", "from", conn.RemoteAddr(), "error", err)
		return
	}
	l := link.New(conn, lanewire.MaxFrame)
	lane, ok := g.join(l)
	if !ok {
		return
	}
	defer g.step(func(now mono.Time) {
		g.sched.Hangup(now, lane)
		delete(g.lanes, lane)
	})
	for {
		kind, body, err := l.Receive()
		if err != nil || g.receive(lane, l, kind, body) != nil {
			return
		}
	}
}

func (g *Gate) join(l *link.Conn) (lane uint64, ok bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.lanes) >= MaxClients {
		return 0, false
	}
	g.lastLane++
	g.lanes[g.lastLane] = l
	_ = l.Send(g.greetingLocked())
	return g.lastLane, true
}

func (g *Gate) receive(lane uint64, l *link.Conn, kind byte, body []byte) error {
	switch kind {
	case lanewire.Ticket:
		return g.ticket(lane, body, g.sched.Ticket)
	case lanewire.Book:
		return g.ticket(lane, body, g.sched.Book)
	case lanewire.Blame:
		g.step(g.sched.Blame)
	case lanewire.Cancel:
		var s pb.LaneSignal
		if err := proto.Unmarshal(body, &s); err != nil {
			return err
		}
		g.step(func(now mono.Time) { g.sched.Cancel(now, sched.Key{Lane: lane, Call: s.Id}) })
	case lanewire.Call:
		call := new(pb.LaneCall)
		if err := proto.Unmarshal(body, call); err != nil {
			return err
		}
		g.step(func(now mono.Time) {
			if k := (sched.Key{Lane: lane, Call: call.Id}); g.jobs[k] == nil {
				g.jobs[k] = &job{g: g, key: k, link: l, call: call}
				g.sched.Work(now, k, call.Ticket)
			}
		})
	}
	return nil
}

func (g *Gate) ticket(lane uint64, body []byte, take func(mono.Time, sched.Key, *pb.LaneTicket)) error {
	if len(body) > maxTicket {
		return link.ErrTooLarge
	}
	t := new(pb.LaneTicket)
	if err := proto.Unmarshal(body, t); err != nil {
		return err
	}
	g.step(func(now mono.Time) { take(now, sched.Key{Lane: lane, Call: t.Id}, t) })
	return nil
}

// effects carries out the scheduler's decisions, with the gate's lock held.
type effects struct{ g *Gate }

func (e effects) Offer(k sched.Key, held, run time.Duration) {
	if l := e.g.lanes[k.Lane]; l != nil {
		_ = l.SendProto(lanewire.Offer, &pb.LaneSignal{Id: k.Call, HeldNs: int64(held), RunNs: int64(run)})
	}
}

func (e effects) Refuse(k sched.Key, stayAway time.Duration) {
	if k.Call != 0 { // Otherwise it only ends a client's stay.
		e.g.refused++
	}
	if l := e.g.lanes[k.Lane]; l != nil {
		_ = l.SendProto(lanewire.Refuse, &pb.LaneSignal{Id: k.Call, StayAwayNs: int64(stayAway)})
	}
}

func (e effects) Run(k sched.Key, t *pb.LaneTicket, finishBy mono.Time) {
	e.g.jobs[k].runLocked(t, finishBy)
}

func (e effects) Pause(k sched.Key) { e.g.jobs[k].pauseLocked() }

func (e effects) Abort(k sched.Key) {
	if j := e.g.jobs[k]; j.cancel != nil {
		j.cancel()
	} else {
		delete(e.g.jobs, k)
	}
}
