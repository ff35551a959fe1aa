package quorum

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/identity"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// probeTimeout is how long a silent peer keeps its connection. gRPC's own
	// keepalive cannot go below 10 s.
	probeTimeout = 2 * time.Second
	// Probes are this many ticks apart: the first while either end has no leader, else the second.
	eagerTicks, idleTicks = 2, 12

	linkQueue  = 4096
	batchBytes = 1 << 20
)

// peers keeps a connection to each other node, probes it without end, and carries
// Raft's messages to it. It outlives sessions.
type peers struct {
	ctx     context.Context
	cfg     *Config
	news    wait.Signal                     // raised when answers changes
	own     atomic.Pointer[pb.QuorumStatus] // this node's, as last published
	group   atomic.Pointer[identity.Group]  // see Node.ID
	running *sync.WaitGroup                 // the node's

	mu      sync.Mutex
	links   map[string]*link
	answers statuses // replaced, never changed
}

type link struct {
	addr   string
	outbox chan letter
	stop   context.CancelFunc
	// answering is closed when the peer falls silent, and is then nil. It is guarded by peers.mu.
	answering <-chan struct{}
	trip      atomic.Int64 // a slow round trip of late, as a time.Duration
}

func newPeers(ctx context.Context, cfg *Config, running *sync.WaitGroup) *peers {
	p := &peers{ctx: ctx, cfg: cfg, running: running, news: wait.NewSignal(), links: map[string]*link{}, answers: statuses{}}
	p.group.Store(&cfg.ID)
	return p
}

func (p *peers) heard() statuses {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.answers.within(*p.group.Load())
}

// trips returns a slow round trip of each peer that answers.
func (p *peers) trips() (trips []time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr := range p.answers {
		trips = append(trips, time.Duration(p.links[addr].trip.Load()))
	}
	return trips
}

// keep links to addrs and to no others.
func (p *peers) keep(addrs []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, l := range p.links {
		if !slices.Contains(addrs, addr) {
			l.stop()
			p.recordLocked(l, nil, nil)
			delete(p.links, addr)
		}
	}
	for _, addr := range addrs {
		if p.links[addr] == nil && addr != p.cfg.Addr {
			ctx, stop := context.WithCancel(p.ctx)
			l := &link{addr: addr, outbox: make(chan letter, linkQueue), stop: stop}
			p.links[addr] = l
			p.running.Go(func() { p.maintain(ctx, l) })
		}
	}
}

// send never blocks. It drops what it cannot deliver, which Raft makes good.
func (p *peers) send(addr string, message letter) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.links[addr]; l != nil {
		select {
		case l.outbox <- message:
		default:
		}
	}
}

// dial opens a connection for a long transfer, so that probes and heartbeats never
// queue behind it. It is closed when ctx ends or the peer falls silent.
func (p *peers) dial(ctx context.Context, addr string) (pb.QuorumClient, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l := p.links[addr]
	if l == nil || l.answering == nil {
		return nil, fmt.Errorf("%s is not answering", addr)
	}
	conn, err := p.cfg.Transport.GRPCClient(addr, transport.Server)
	if err != nil {
		return nil, err
	}
	answering := l.answering
	p.running.Go(func() {
		select {
		case <-ctx.Done():
		case <-answering:
		}
		_ = conn.Close()
	})
	return pb.NewQuorumClient(conn), nil
}

// record notes a peer's answer. Both status and answering are nil once it is silent.
func (p *peers) record(l *link, status *pb.QuorumStatus, answering <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.recordLocked(l, status, answering)
}

func (p *peers) recordLocked(l *link, status *pb.QuorumStatus, answering <-chan struct{}) {
	if p.links[l.addr] != l || p.answers[l.addr] == status {
		return
	}
	l.answering, p.answers = answering, maps.Clone(p.answers)
	if p.answers[l.addr] = status; status == nil {
		delete(p.answers, l.addr)
	}
	p.news.Raise()
}

// maintain dials afresh after any failure, so that neither gRPC's backoff nor
// TCP's delays the return of a peer.
func (p *peers) maintain(ctx context.Context, l *link) {
	for awake := true; awake; awake = wait.Sleep(ctx, eagerTicks*p.cfg.tick) {
		err := p.connect(ctx, l)
		if p.heard()[l.addr] != nil && ctx.Err() == nil {
			p.cfg.Logger.Info("lost a peer", "addr", l.addr, "error", err)
		}
		p.record(l, nil, nil)
		for len(l.outbox) > 0 {
			<-l.outbox
		}
	}
}

func (p *peers) connect(ctx context.Context, l *link) error {
	conn, err := p.cfg.Transport.GRPCClient(l.addr, transport.Server)
	if err != nil {
		return err
	}
	defer conn.Close()
	tasks, ctx := errgroup.WithContext(ctx)
	defer closeWith(ctx, conn)()
	tasks.Go(func() error { return p.deliver(ctx, pb.NewQuorumClient(conn), l.outbox) })
	tasks.Go(func() error {
		for {
			asked := time.Now()
			status, err := exchange(ctx, conn, probeTimeout, pb.QuorumClient.Probe, &pb.QuorumRequest{Group: p.cfg.Group})
			if err != nil {
				return err
			}
			// One node under two names must not be counted twice.
			if status.Addr != l.addr {
				return fmt.Errorf("the node at %s calls itself %s", l.addr, status.Addr)
			}
			trip := slowTrip(time.Duration(l.trip.Load()), time.Since(asked), p.cfg.tick)
			l.trip.Store(int64(trip))
			p.record(l, status, ctx.Done())
			pause := idleTicks * p.cfg.tick
			if p.own.Load().GetLeader() == "" || status.Leader == "" || status.State == pb.QuorumState_QUORUM_STATE_LEARNER {
				pause = eagerTicks * p.cfg.tick
			}
			if !wait.Sleep(ctx, max(pause, trip)) {
				return ctx.Err()
			}
		}
	})
	return tasks.Wait()
}

// method is one of the client's unary calls.
type method[Q, R any] func(pb.QuorumClient, context.Context, *Q, ...grpc.CallOption) (*R, error)

// exchange makes a call, and closes conn if the peer is silent.
func exchange[Q, R any](ctx context.Context, conn *grpc.ClientConn, timeout time.Duration, m method[Q, R], request *Q) (*R, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer closeWith(ctx, conn)()
	reply, err := m(pb.NewQuorumClient(conn), ctx, request)
	if err != nil && ctx.Err() != nil {
		err = status.Errorf(codes.Unavailable, "no answer: %v", ctx.Err())
	}
	return reply, err
}

// closeWith closes conn when ctx ends. After a failed write, gRPC ignores a call's
// context and waits for the reader to fail too, which it may never do.
func closeWith(ctx context.Context, conn *grpc.ClientConn) (stop func() bool) {
	return context.AfterFunc(ctx, func() { _ = conn.Close() })
}

// deliver sends whatever has gathered in outbox as one batch.
func (p *peers) deliver(ctx context.Context, client pb.QuorumClient, outbox <-chan letter) error {
	stream, err := client.Deliver(ctx)
	for err == nil {
		batch := &pb.QuorumBatch{Group: p.cfg.Group}
		for size := 0; size == 0 || size < batchBytes && len(outbox) > 0; {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case l := <-outbox:
				envelope, err := l.seal()
				if err != nil {
					return err
				}
				batch.Envelopes = append(batch.Envelopes, envelope)
				size += len(envelope.Message) + len(envelope.FromAddr)
			}
		}
		err = stream.Send(batch)
	}
	return err
}
