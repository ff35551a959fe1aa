package gate

import (
	"context"
	"errors"
	"net"

	"google.golang.org/grpc/peer"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/sched"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// MaxClients is how many dispatchers may be connected. More are hung up on.
const MaxClients = 256

var errNoDispatcher = errors.New("the peer speaks the protocol of lanes or relays")

// dispatcher is the connection to one.
type dispatcher struct {
	*link.Queue
	peer *peer.Peer
}

// serve reads one dispatcher's connection.
func (g *Gate) serve(conn net.Conn) {
	if err := transport.Check(conn, transport.Server); err != nil {
		g.cfg.Logger.Debug("ebb gate: refused a connection", "from", conn.RemoteAddr(), "error", err)
		return
	}
	out := &dispatcher{link.NewQueue(), lanewire.PeerOf(conn)}
	out.Topic = lanewire.Topic
	var lane uint64
	g.step(func(now mono.Time) {
		if len(g.lanes) < MaxClients {
			g.lastLane++
			lane, g.lanes[g.lastLane] = g.lastLane, out
			g.sched.Connect(now, lane)
		}
	})
	if lane == 0 {
		return
	}
	defer g.step(func(now mono.Time) {
		g.sched.Hangup(now, lane)
		delete(g.lanes, lane)
	})
	_ = link.Converse(context.Background(), link.New(conn, lanewire.MaxDispatchFrame), out.Queue, func() {}, lanewire.ToGate, func(m *pb.ToGate) error {
		g.step(func(now mono.Time) { g.sched.Hear(now, lane, m) })
		return nil
	}, func(kind byte, _ []byte) error {
		if kind < lanewire.DispatchHello {
			return errNoDispatcher
		}
		return nil
	})
}

// effects carries out the scheduler's decisions, with the gate's lock held.
type effects struct{ g *Gate }

func (e effects) Tell(lane uint64, m *pb.FromGate) {
	if out := e.g.lanes[lane]; out != nil {
		e.g.out.Put(out.Queue, lanewire.FromGate, m, len(m.Reply))
	}
}

func (e effects) Run(k sched.Key, m *pb.Job) {
	if e.g.jobs[k] == nil {
		e.g.jobs[k] = &job{g: e.g, key: k, Job: m, from: e.g.lanes[k.Lane].peer}
	}
	e.g.jobs[k].runLocked()
}

func (e effects) Pause(k sched.Key) { e.g.jobs[k].newTurn(paused) }

func (e effects) Abort(k sched.Key) { e.g.jobs[k].endLocked() }
