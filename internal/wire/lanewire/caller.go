package lanewire

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ExtraTarget is the target of the connection that interceptors are shown for extra work.
const ExtraTarget = "ebb-extra"

// Hooks are what a grpc.ClientConn would be given as dial options.
type Hooks struct {
	Interceptors []grpc.UnaryClientInterceptor // outermost first
	Stats        []stats.Handler
}

// Caller does for a call all that a grpc.ClientConn would, but carry it.
type Caller struct {
	hooks  Hooks
	secure bool
	// shown is what interceptors get as the call's connection. They ask it for its target. It never connects.
	shown *grpc.ClientConn
}

// NewCaller returns a Caller for calls that go to target, under TLS if secure.
func NewCaller(target string, secure bool, hooks Hooks) *Caller {
	c := &Caller{hooks: hooks, secure: secure}
	if len(hooks.Interceptors) > 0 {
		// It fails only for a target that is no URL, and interceptors then get nil.
		c.shown, _ = grpc.NewClient(target, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return nil, errNotDialed }))
	}
	return c
}

var errNotDialed = errors.New("a lane's calls go through the invoker, not the connection")

// Close releases what interceptors were shown.
func (c *Caller) Close() {
	if c.shown != nil {
		_ = c.shown.Close()
	}
}

// Request is the arguments of a call.
type Request struct {
	Authority, Method string
	In, Out           any
	Options           []grpc.CallOption
}

// Exchange carries a call and returns its reply. It must not keep the call.
type Exchange func(ctx context.Context, call *pb.LaneCall, waitForReady bool) (*pb.LaneReply, error)

// Invoke runs the interceptors, which may run exchange any number of times.
func (c *Caller) Invoke(ctx context.Context, r Request, exchange Exchange) error {
	if len(c.hooks.Interceptors) == 0 || !hooked(r.Method) {
		return c.invoke(ctx, r, exchange)
	}
	invoke := func(ctx context.Context, method string, in, out any, _ *grpc.ClientConn, opts ...grpc.CallOption) error {
		return c.invoke(ctx, Request{r.Authority, method, in, out, opts}, exchange)
	}
	for _, intercept := range slices.Backward(c.hooks.Interceptors) {
		next := invoke
		invoke = func(ctx context.Context, method string, in, out any, cc *grpc.ClientConn, opts ...grpc.CallOption) error {
			return intercept(ctx, method, in, out, cc, next, opts...)
		}
	}
	return invoke(ctx, r.Method, r.In, r.Out, c.shown, r.Options...)
}

// spent holds used calls for their payloads' memory, which would otherwise be a quarter of a client's garbage.
var spent = sync.Pool{New: func() any { return new(pb.LaneCall) }}

func recycle(call *pb.LaneCall) {
	const most = 64 << 10 // Or small calls in flight could each hold the memory of the largest.
	if cap(call.Payload) <= most {
		spent.Put(call)
	}
}

func (c *Caller) invoke(ctx context.Context, r Request, exchange Exchange) (err error) {
	o, ctx := observe(ctx, c.hooks.Stats, r.Method, true)
	o.begin()
	var reply *pb.LaneReply
	opts, err := readOptions(r)
	defer func() { o.end(err); finish(r, reply, err) }()
	if err != nil {
		return err
	}
	md, _ := metadata.FromOutgoingContext(ctx)
	if md, err = opts.withCredentials(ctx, md, r.Method, c.secure); err != nil {
		return err
	}
	call := spent.Get().(*pb.LaneCall)
	defer recycle(call)
	plain, err := opts.codec.marshal(call.Payload, r.In)
	if err != nil {
		return err
	}
	*call = pb.LaneCall{Method: r.Method, Metadata: pack(md), Codec: opts.codec.name, Compressor: opts.compressor, Authority: opts.authority}
	if call.Payload, err = compress(plain, opts.compressor); err != nil {
		return err
	}
	if err := within(call.Payload, opts.maxSend); err != nil {
		return err
	}
	o.tell(func() stats.RPCStats {
		return &stats.OutHeader{Client: true, FullMethod: r.Method, Header: md, Compression: opts.compressor, RemoteAddr: name(r.Authority), LocalAddr: name("")}
	})
	o.sent(r.In, plain, call.Payload)
	if reply, err = exchange(ctx, call, opts.waitForReady); err != nil {
		return err
	}
	return read(reply, r.Out, opts, o)
}

func read(reply *pb.LaneReply, out any, opts options, o observers) error {
	o.tell(func() stats.RPCStats {
		return &stats.InHeader{Client: true, Header: unpack(reply.Header), Compression: reply.Compressor}
	})
	o.tell(func() stats.RPCStats { return &stats.InTrailer{Client: true, Trailer: unpack(reply.Trailer)} })
	if err := ErrorOf(reply); err != nil {
		return err
	}
	plain, err := decompress(reply.Payload, reply.Compressor, opts.maxReceive)
	if err == nil {
		err = opts.codec.unmarshal(plain, out)
	}
	if err == nil {
		o.received(out, plain, reply.Payload)
	}
	return err
}
