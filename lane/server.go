package lane

import (
	"context"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
	"github.com/lanternfeed/ebb/transport"
)

// MaxCalls is how many calls one connection may have in flight. A Conn makes
// further calls wait their turn.
const MaxCalls = 4096

// Server serves generated gRPC services to Conns.
type Server struct {
	services lanewire.Services
	acceptor lanewire.Acceptor
}

// NewServer returns a server that passes each call through intercept, which may be nil, and tells
// the stats handlers of it.
func NewServer(intercept grpc.UnaryServerInterceptor, observers ...stats.Handler) *Server {
	s := &Server{services: lanewire.Services{Stats: observers}}
	if intercept != nil {
		s.services.Interceptors = append(s.services.Interceptors, intercept)
	}
	return s
}

// RegisterService implements grpc.ServiceRegistrar, for unary methods.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) {
	s.services.RegisterService(desc, impl)
}

// Serve answers calls on a listener from package transport until it or the
// server is closed. With TLS, callers need the client or the gate role.
func (s *Server) Serve(l net.Listener) error {
	s.acceptor.Serve(l, s.serve)
	return nil
}

// Close closes all connections and cancels their calls.
func (s *Server) Close() error {
	s.acceptor.Close()
	return nil
}

// caller is the calls in flight on one connection.
type caller struct {
	*sender
	mu      sync.Mutex
	cancels map[uint64]context.CancelFunc
}

func (s *Server) serve(conn net.Conn) {
	if transport.Check(conn, transport.Client, transport.Gate) != nil {
		return
	}
	transport.CarriesBaseline(conn)
	ctx, cancel := context.WithCancel(peer.NewContext(context.Background(), lanewire.PeerOf(conn)))
	defer cancel()
	c := &caller{sender: newSender(conn), cancels: map[uint64]context.CancelFunc{}}
	for {
		kind, body, err := c.link.Receive()
		switch {
		case err != nil:
		case kind == lanewire.Call:
			call := new(pb.LaneCall)
			if err = proto.Unmarshal(body, call); err == nil {
				s.start(ctx, c, call)
			}
		case kind == lanewire.Cancel:
			var signal pb.LaneSignal
			if err = proto.Unmarshal(body, &signal); err == nil {
				c.cancel(signal.Id, false)
			}
		}
		if err != nil {
			return
		}
	}
}

func (s *Server) start(ctx context.Context, c *caller, call *pb.LaneCall) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.cancels) >= MaxCalls || c.cancels[call.Id] != nil {
		lanewire.SendReply(c.link, call.Id, lanewire.Failure(status.Errorf(codes.ResourceExhausted, "a connection carries at most %d calls, each with its own id", MaxCalls)))
		return
	}
	open := ctx
	ctx, c.cancels[call.Id] = callContext(ctx, call)
	go func() {
		reply := s.answer(ctx, call)
		closed := c.lock(open)
		c.cancel(call.Id, true) // Before the reply, which tells the client that it may call again.
		if closed != nil {
			return
		}
		defer c.unlock()
		lanewire.SendReply(c.link, call.Id, reply)
	}()
}

func (s *Server) answer(ctx context.Context, call *pb.LaneCall) *pb.LaneReply {
	if err := ended(ctx); err != nil {
		return lanewire.Failure(err)
	}
	return s.services.Serve(ctx, call)
}

func callContext(ctx context.Context, call *pb.LaneCall) (context.Context, context.CancelFunc) {
	if call.TimeoutNs == 0 {
		return context.WithCancel(ctx)
	}
	return context.WithTimeout(ctx, time.Duration(call.TimeoutNs))
}

// cancel cancels a call. It counts toward MaxCalls until it has ended.
func (c *caller) cancel(id uint64, ended bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if cancel := c.cancels[id]; cancel != nil {
		cancel()
	}
	if ended {
		delete(c.cancels, id)
	}
}
