package swarm

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// standIn is a relay as the controllers see one: the shipped state machine, on a real stream to each of them.
// It costs little because its peers have no sockets, and it only counts the news of other relays' gates.
type standIn struct {
	crowd *crowd

	mu      sync.Mutex
	core    *fanout.Relay
	peers   *standInPeers
	streams [groupSize]stream
	asked   map[uint64]mono.Time
}

type stream struct {
	out      chan *ebbv1.FromRelay // nil while it is down
	standing *ebbv1.Standing
	sent     mono.Time
}

func (s *standIn) send(to *stream, m *ebbv1.FromRelay) {
	select {
	case to.out <- m:
		to.sent = mono.Now()
		s.crowd.newsBytes.Add(int64(len(m.GetNews())))
	default:
	}
}

func (s *standIn) tell(to *stream, records []*ebbv1.GateRecord) {
	for _, part := range directory.Encode(&ebbv1.GateNews{Gates: records}) {
		s.send(to, &ebbv1.FromRelay{News: part})
	}
}

// runStandIn serves some peers until ctx ends, and then drops its streams as a killed relay would.
func runStandIn(ctx context.Context, c *crowd, peers *standInPeers) {
	s := &standIn{crowd: c, peers: peers, core: fanout.New(mono.Now(), fanout.Config{Seed: rand.Uint64()}), asked: map[uint64]mono.Time{}}
	peers.join(s.core)
	var streams sync.WaitGroup
	defer streams.Wait()
	for i, addr := range c.controllers {
		streams.Go(func() {
			for s.attach(ctx, &s.streams[i], addr); wait.Sleep(ctx, fanout.ReattachAfter); {
				s.attach(ctx, &s.streams[i], addr)
			}
		})
	}
	for wait.Sleep(ctx, fanout.TickEvery) {
		s.locked(s.tick)
	}
}

func (s *standIn) locked(f func(now mono.Time)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f(mono.Now())
}

func (s *standIn) tick(now mono.Time) {
	s.core.Tick(now)
	s.peers.step(now, s.core)
	news := s.core.News()
	leader := &s.streams[0]
	for i := range s.streams {
		to := &s.streams[i]
		if s.tell(to, news); now.Sub(to.sent) >= directory.RefreshEvery {
			s.send(to, &ebbv1.FromRelay{})
		}
		if to.standing.GetEpoch() > leader.standing.GetEpoch() {
			leader = to
		}
	}
	if request := s.core.Request(now); request != nil && leader.standing.GetEpoch() > 0 {
		request.SteadyUnixMs, s.asked[request.Request] = time.Now().UnixMilli(), mono.Now()
		s.crowd.leaseBytes.Add(int64(proto.Size(request)))
		s.send(leader, &ebbv1.FromRelay{Request: request})
	}
}

// attach serves one stream until it fails.
func (s *standIn) attach(ctx context.Context, to *stream, addr string) {
	conn, err := transport.Config{}.GRPCClient(addr, transport.Server)
	if err != nil {
		return
	}
	defer conn.Close()
	stream, err := ebbv1.NewControlClient(conn).Attach(ctx, grpc.MaxCallRecvMsgSize(fanout.MaxMessage))
	if err != nil {
		return
	}
	out := make(chan *ebbv1.FromRelay, 1024)
	defer close(out)
	defer s.locked(func(mono.Time) { to.out, to.standing = nil, nil })
	go func() {
		for m := range out {
			_ = stream.Send(m) // Recv reports it.
		}
	}()
	for m, err := stream.Recv(); err == nil; m, err = stream.Recv() {
		arrived := mono.Now()
		s.crowd.newsBytes.Add(int64(len(m.GetNews())))
		s.crowd.leaseBytes.Add(int64(proto.Size(m.GetGrant())))
		s.locked(func(now mono.Time) {
			if to.out == nil {
				to.out = out
				s.send(to, &ebbv1.FromRelay{ChangesOnly: true})
				s.tell(to, s.core.Records())
			}
			if m.GetStanding() != nil && !proto.Equal(m.GetStanding(), to.standing) {
				to.standing = m.GetStanding()
				s.core.Hurry(to.standing.GetEpoch())
			}
			if g := m.GetGrant(); g != nil {
				s.crowd.renewed(arrived.Sub(s.asked[g.GetOffer().GetRequest()]))
				delete(s.asked, g.GetOffer().GetRequest())
				s.core.Granted(now, g)
			}
		})
	}
}
