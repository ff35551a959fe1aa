package lanewire

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var (
	errHeaderSent = status.Error(codes.Internal, "the header has already been sent")
	errPanicked   = status.Error(codes.Internal, "the handler panicked")
)

// Opaque answers a call without knowing its message types.
type Opaque func(ctx context.Context, method string, in []byte) ([]byte, error)

// Services runs handlers as a grpc.Server would. The zero value has none.
type Services struct {
	// Interceptors, outermost first, Stats and Refusal must not change once calls arrive.
	Interceptors []grpc.UnaryServerInterceptor
	Stats        []stats.Handler
	// Refusal, if set, answers every call to which interceptors would apply.
	Refusal error

	bare atomic.Pointer[metadata.MD]

	mu      sync.RWMutex
	methods map[string]method
	other   Opaque
}

type method struct {
	impl    any
	handler grpc.MethodHandler
}

// RegisterService adds a generated service's unary methods.
func (s *Services) RegisterService(desc *grpc.ServiceDesc, impl any) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.methods == nil {
		s.methods = map[string]method{}
	}
	for _, m := range desc.Methods {
		s.methods["/"+desc.ServiceName+"/"+m.MethodName] = method{impl, m.Handler}
	}
}

// HandleOpaque answers every method that no registered service has. Interceptors see its messages as []byte.
func (s *Services) HandleOpaque(f Opaque) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.other = f
}

// Serve decodes a call, runs its handler and encodes the answer.
func (s *Services) Serve(ctx context.Context, call *pb.LaneCall) *pb.LaneReply {
	growStack(0)
	md, side := s.metadataOf(call), &sideband{method: call.Method}
	o, ctx := observe(metadata.NewIncomingContext(ctx, md), s.Stats, call.Method, false)
	o.tell(func() stats.RPCStats {
		e := &stats.InHeader{FullMethod: call.Method, Header: md.Copy(), Compression: call.Compressor}
		if p, ok := peer.FromContext(ctx); ok {
			e.RemoteAddr, e.LocalAddr = p.Addr, p.LocalAddr
		}
		return e
	})
	o.begin()
	ended := errPanicked
	defer func() { o.end(ended) }()

	payload, err := s.answer(grpc.NewContextWithServerTransportStream(ctx, side), call, o)
	reply := &pb.LaneReply{Payload: payload, Compressor: call.Compressor}
	if err != nil {
		reply = Failure(err)
	}
	reply.Header, reply.Trailer = side.packed()
	o.tell(func() stats.RPCStats {
		return &stats.OutHeader{Header: unpack(reply.Header), Compression: reply.Compressor}
	})
	o.tell(func() stats.RPCStats { return &stats.OutTrailer{Trailer: unpack(reply.Trailer)} })
	ended = ErrorOf(reply)
	return reply
}

// growStack has a call's new goroutine grow its stack while there is little to move. Left to grow deep
// inside protobuf's decoder, that took a tenth of the time of lane's BenchmarkCall.
//
//go:noinline
func growStack(i int) byte {
	var room [4 << 10]byte
	return room[i]
}

// metadataOf shares one map among like calls that bring no metadata. Handlers only get copies of it.
func (s *Services) metadataOf(call *pb.LaneCall) metadata.MD {
	bare := len(call.Metadata) == 0 && call.Codec == ""
	if last := s.bare.Load(); bare && last != nil && (*last)[":authority"][0] == call.Authority {
		return *last
	}
	md := unpack(call.Metadata)
	md[":authority"], md["content-type"] = []string{call.Authority}, []string{contentTypeOf(call.Codec)}
	if md["user-agent"] == nil {
		md["user-agent"] = []string{userAgent}
	}
	if bare {
		s.bare.Store(&md)
	}
	return md
}

func (s *Services) answer(ctx context.Context, call *pb.LaneCall, o observers) ([]byte, error) {
	s.mu.RLock()
	m, known := s.methods[call.Method]
	other := s.other
	s.mu.RUnlock()
	if s.Refusal != nil && (!known || hooked(call.Method)) {
		return nil, s.Refusal
	}
	if !known && other == nil {
		return nil, status.Errorf(codes.Unimplemented, "unknown method %.200q", call.Method)
	}
	in, err := decompress(ctx, call.Payload, call.Compressor, MaxEncoded)
	if err != nil {
		return nil, err
	}
	var (
		out   any
		plain []byte
	)
	if known {
		c, _ := codecNamed(call.Codec)
		out, err = m.handler(m.impl, ctx, func(v any) error {
			err := c.unmarshal(ctx, in, v)
			if err == nil {
				o.received(v, in, call.Payload)
			}
			return err
		}, s.interceptorOf(call.Method))
		if err == nil {
			plain, err = c.marshal(ctx, nil, out)
		}
	} else {
		o.received(in, in, call.Payload)
		out, err = s.intercept(ctx, in, &grpc.UnaryServerInfo{FullMethod: call.Method}, func(ctx context.Context, in any) (any, error) {
			return other(ctx, call.Method, in.([]byte))
		})
		if err == nil {
			plain = out.([]byte)
		}
	}
	if err != nil {
		return nil, err
	}
	packed, err := compress(ctx, plain, call.Compressor)
	o.sent(out, plain, packed)
	return packed, err
}

func (s *Services) interceptorOf(method string) grpc.UnaryServerInterceptor {
	if len(s.Interceptors) == 0 || !hooked(method) {
		return nil
	}
	return s.intercept
}

func (s *Services) intercept(ctx context.Context, in any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
	for i := len(s.Interceptors) - 1; i >= 0; i-- {
		next := handler
		handler = func(ctx context.Context, in any) (any, error) { return s.Interceptors[i](ctx, in, info, next) }
	}
	return handler(ctx, in)
}

// sideband is the grpc.ServerTransportStream of a call. All that it gathers leaves with the reply.
type sideband struct {
	method string

	mu              sync.Mutex
	header, trailer [][]byte
	sent            bool
}

func (s *sideband) Method() string { return s.method }

func (s *sideband) SetHeader(md metadata.MD) error  { return s.addHeader(md, false) }
func (s *sideband) SendHeader(md metadata.MD) error { return s.addHeader(md, true) }

func (s *sideband) addHeader(md metadata.MD, last bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sent {
		return errHeaderSent
	}
	s.header, s.sent = append(s.header, pack(md)...), last
	return nil
}

func (s *sideband) SetTrailer(md metadata.MD) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.trailer = append(s.trailer, pack(md)...)
	return nil
}

func (s *sideband) packed() (header, trailer [][]byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sent = true
	return s.header, s.trailer
}
