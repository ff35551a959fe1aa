// Package lane makes unary gRPC calls cheaply. It takes the same generated
// stubs, statuses, deadlines, metadata, interceptors and call options as grpc-go,
// but sends each call as one frame, written from the caller's own goroutine.
//
// Extra work always travels this way, and the SDK and the gate see to that. This
// package offers the same saving to baseline calls, on connections of their own.
// It is optional: baseline may use any transport.
package lane

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

const (
	dialTimeout = 5 * time.Second
	// redialAfter is how often a call with grpc.WaitForReady tries to connect.
	redialAfter = 50 * time.Millisecond
)

// Conn is a client of one Server. It connects at once, in the background, and
// again on the first call after a break. Calls in flight at a break fail with
// codes.Unavailable, and are never repeated.
type Conn struct {
	cfg    transport.Config
	addr   string
	caller *lanewire.Caller
	ctx    context.Context
	cancel context.CancelFunc

	mu      sync.Mutex
	current *session
}

// session is one connection's life.
type session struct {
	dialed chan struct{} // closed once out or err is set
	out    *sender
	// room holds a token for each call that the server has yet to answer, given up or not.
	room chan struct{}

	mu      sync.Mutex
	lastID  uint64
	pending map[uint64]chan *pb.LaneReply
	err     error
}

// Option changes how a Conn makes its calls.
type Option func(*lanewire.Hooks)

// WithInterceptors is grpc.WithChainUnaryInterceptor for a Conn.
func WithInterceptors(interceptors ...grpc.UnaryClientInterceptor) Option {
	return func(h *lanewire.Hooks) { h.Interceptors = append(h.Interceptors, interceptors...) }
}

// WithStatsHandler is grpc.WithStatsHandler for a Conn.
func WithStatsHandler(handler stats.Handler) Option {
	return func(h *lanewire.Hooks) { h.Stats = append(h.Stats, handler) }
}

// Dial returns a client for the Server at addr. It does not wait.
func Dial(cfg transport.Config, addr string, options ...Option) *Conn {
	var hooks lanewire.Hooks
	for _, apply := range options {
		apply(&hooks)
	}
	c := &Conn{cfg: cfg, addr: addr, caller: lanewire.NewCaller(addr, cfg.CertDir != "", hooks)}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.session()
	return c
}

// Close fails the calls in flight and all later ones.
func (c *Conn) Close() error {
	c.cancel()
	c.caller.Close()
	return nil
}

// Invoke makes one call.
func (c *Conn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) error {
	return c.caller.Invoke(ctx, lanewire.Request{Authority: c.addr, Method: method, In: in, Out: out, Options: opts}, c.exchange)
}

// connected returns a session whose dial has ended. If patient, it tries until one succeeds.
func (c *Conn) connected(ctx context.Context, patient bool) (*session, error) {
	for {
		s := c.session()
		select {
		case <-s.dialed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		if !patient || !s.broken() || c.ctx.Err() != nil {
			return s, nil
		}
		if !wait.Sleep(ctx, redialAfter) {
			return nil, ctx.Err()
		}
	}
}

func (c *Conn) exchange(ctx context.Context, call *pb.LaneCall, waitForReady bool) (*pb.LaneReply, error) {
	if err := ended(ctx); err != nil {
		return nil, err
	}
	s, err := c.connected(ctx, waitForReady)
	if err != nil {
		return nil, status.FromContextError(err).Err()
	}
	select {
	case s.room <- struct{}{}:
	case <-ctx.Done():
		return nil, status.FromContextError(ctx.Err()).Err()
	}
	answer := make(chan *pb.LaneReply, 1)
	if call.Id, err = s.expect(answer); err != nil {
		<-s.room
		return nil, lanewire.Unsent{Status: status.Newf(codes.Unavailable, "%s: %v", c.addr, err)}
	}
	if err := s.send(ctx, call); err != nil {
		s.take(call.Id)
		return nil, err
	}
	select {
	case reply := <-answer:
		return reply, nil
	case <-ctx.Done():
		lanewire.Signal(s.out.link, lanewire.Cancel, call.Id)
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// ended is the error for a call that is no longer wanted, or nil. A context learns of its deadline a little late.
func ended(ctx context.Context) error {
	err := ctx.Err()
	if deadline, ok := ctx.Deadline(); ok && err == nil && time.Until(deadline) <= 0 {
		err = context.DeadlineExceeded
	}
	return status.FromContextError(err).Err()
}

// NewStream fails: a lane carries unary calls only.
func (*Conn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, lanewire.ErrNoStreams
}

func (c *Conn) session() *session {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || c.current.broken() {
		c.current = &session{dialed: make(chan struct{}), room: make(chan struct{}, MaxCalls), pending: map[uint64]chan *pb.LaneReply{}}
		go c.run(c.current)
	}
	return c.current
}

func (c *Conn) run(s *session) {
	conn, err := c.dial()
	if err != nil {
		s.fail(err)
		close(s.dialed)
		return
	}
	s.out = newSender(conn)
	close(s.dialed)
	defer conn.Close()
	defer context.AfterFunc(c.ctx, func() { _ = conn.Close() })()
	s.fail(s.read())
}

func (c *Conn) dial() (net.Conn, error) {
	ctx, cancel := context.WithTimeout(c.ctx, dialTimeout)
	defer cancel()
	return c.cfg.DialPatiently(ctx, c.addr, transport.Gate)
}

// send fails only the call. A broken connection fails the session, which answers the call.
func (s *session) send(ctx context.Context, call *pb.LaneCall) error {
	if err := s.out.lock(ctx); err != nil {
		return status.FromContextError(err).Err()
	}
	defer s.out.unlock()
	if err := ended(ctx); err != nil { // It may have ended while the call waited its turn.
		return err
	}
	call.TimeoutNs = lanewire.Timeout(ctx)
	if err := s.out.link.SendProto(lanewire.Call, call); errors.Is(err, link.ErrTooLarge) {
		return status.Error(codes.ResourceExhausted, err.Error())
	} else if err != nil {
		s.fail(err)
	}
	return nil
}

func (s *session) read() error {
	for {
		kind, body, err := s.out.link.Receive()
		if err != nil {
			return err
		}
		if kind != lanewire.Reply {
			continue
		}
		reply := new(pb.LaneReply)
		if err := proto.Unmarshal(body, reply); err != nil {
			return err
		}
		if answer := s.take(reply.Id); answer != nil {
			answer <- reply
		}
	}
}

func (s *session) expect(answer chan *pb.LaneReply) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.err != nil {
		return 0, s.err
	}
	s.lastID++
	s.pending[s.lastID] = answer
	return s.lastID, nil
}

func (s *session) take(id uint64) chan *pb.LaneReply {
	s.mu.Lock()
	defer s.mu.Unlock()
	answer := s.pending[id]
	if answer != nil {
		delete(s.pending, id)
		<-s.room
	}
	return answer
}

func (s *session) broken() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.err != nil
}

func (s *session) fail(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = err
	for _, answer := range s.pending {
		answer <- &pb.LaneReply{Code: uint32(codes.Unavailable), Message: err.Error()}
		<-s.room
	}
	clear(s.pending)
}
