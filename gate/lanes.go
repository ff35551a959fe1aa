package gate

import (
	"context"
	"errors"
	"net"
	"sync"

	"google.golang.org/grpc/peer"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/pulse"
	"github.com/lanternfeed/ebb/internal/host/sched"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// MaxClients is how many dispatchers may be connected. More are hung up on.
const MaxClients = 256

var (
	errNoDispatcher = errors.New("the peer speaks the protocol of lanes or relays")
	errNoGrant      = errors.New("a client may send only calls that a dispatcher has granted")
)

// dispatcher is the connection to one.
type dispatcher struct {
	*link.Queue
	peer     *peer.Peer
	grantKey []byte
}

// serve reads one connection. It is taken for a dispatcher's if its certificate allows, until it brings a client's grant.
func (g *Gate) serve(conn net.Conn) {
	if err := transport.Check(conn, transport.Server, transport.Client); err != nil {
		g.cfg.Logger.Debug("ebb gate: refused a connection", "from", conn.RemoteAddr(), "error", err)
		return
	}
	pulse.Await() // Any frame may start a handler.
	defer pulse.Awaited()
	transport.UnwatchDuringPulse(conn)
	out := &dispatcher{Queue: link.NewQueue(), peer: lanewire.PeerOf(conn)}
	out.Topic = lanewire.Topic
	var lane uint64
	if transport.Check(conn, transport.Server) == nil {
		if lane = g.connect(out); lane == 0 {
			return
		}
	}
	hangUp := sync.OnceFunc(func() {
		g.step(func(now mono.Time) {
			g.sched.Hangup(now, lane)
			delete(g.lanes, lane)
		})
		lane = 0
	})
	defer hangUp()
	_ = link.Converse(context.Background(), link.New(conn, lanewire.MaxDispatchFrame), out.Queue, func() {}, lanewire.ToGate, func(m *pb.ToGate) error {
		switch {
		case m.Granted != nil:
			hangUp()
			return g.takeGranted(m.Granted, out.Queue)
		case lane == 0:
			return errNoGrant
		}
		g.step(func(now mono.Time) { g.sched.Hear(now, lane, m) })
		return nil
	}, func(kind byte, _ []byte) error {
		if kind < lanewire.DispatchHello {
			return errNoDispatcher
		}
		return nil
	})
}

// connect returns a new dispatcher's lane, or zero if there are too many.
func (g *Gate) connect(d *dispatcher) (lane uint64) {
	g.step(func(now mono.Time) {
		if len(g.lanes) < MaxClients {
			g.lastLane++
			lane, g.lanes[g.lastLane], d.grantKey = g.lastLane, d, lanewire.NewGrantKey(g.lastLane)
			g.sched.Connect(now, lane)
		}
	})
	return lane
}

// effects carries out the scheduler's decisions, with the gate's lock held.
type effects struct{ g *Gate }

func (e effects) Tell(lane uint64, m *pb.FromGate) {
	if out := e.g.lanes[lane]; out != nil {
		if m.Gate != 0 {
			m.GrantKey = out.grantKey
		}
		if !out.HasRoom(len(m.Reply)) {
			m.News, m.Reply = pb.JobNews_JOB_NEWS_REFUSED, nil
		}
		e.g.out.Put(out.Queue, lanewire.FromGate, m, len(m.Reply))
	}
}

func (e effects) Run(k sched.Key, m *pb.Job) {
	if pulse.Want(); e.g.jobs[k] == nil {
		e.g.jobs[k] = &job{g: e.g, key: k, Job: m, from: e.g.lanes[k.Lane].peer}
	}
	e.g.jobs[k].runLocked()
}

func (e effects) Pause(k sched.Key) { e.g.jobs[k].newTurn(paused) }

func (e effects) Abort(k sched.Key) { e.g.jobs[k].endLocked() }
