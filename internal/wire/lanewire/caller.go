package lanewire

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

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

// Intercepts reports whether calls pass through any interceptor.
func (c *Caller) Intercepts() bool { return len(c.hooks.Interceptors) > 0 }

// Invoke runs the interceptors, which may run exchange any number of times.
func (c *Caller) Invoke(ctx context.Context, r Request, exchange Exchange) error {
	if !c.Intercepts() || !hooked(r.Method) {
		return c.invoke(ctx, r, exchange)
	}
	return c.intercept(ctx, r, func(ctx context.Context, r Request) error { return c.invoke(ctx, r, exchange) })
}

// InvokeOnce is Invoke for extra work. Whatever the interceptors return, it succeeds only
// if they have made the call exactly once, and its whole reply has been decoded.
func (c *Caller) InvokeOnce(ctx context.Context, r Request, exchange Exchange) error {
	if !c.Intercepts() || !hooked(r.Method) {
		return c.invoke(ctx, r, exchange)
	}
	var (
		made  atomic.Int32
		ended atomic.Pointer[error] // An interceptor may leave the call to a goroutine.
	)
	repeated := func() error {
		return status.Errorf(codes.FailedPrecondition, "ebb: extra work is never retried, and an interceptor repeated %s", r.Method)
	}
	err := c.intercept(ctx, r, func(ctx context.Context, r Request) error {
		if made.Add(1) > 1 {
			return repeated()
		}
		err := c.invoke(ctx, r, exchange)
		ended.Store(&err)
		return err
	})
	switch end := ended.Load(); {
	case err != nil:
		return err
	case made.Load() > 1:
		return repeated()
	case end == nil:
		return status.Errorf(codes.FailedPrecondition, "ebb: an interceptor returned no error, though %s had not been answered", r.Method)
	default:
		return *end
	}
}

func (c *Caller) intercept(ctx context.Context, r Request, call func(context.Context, Request) error) error {
	invoke := func(ctx context.Context, method string, in, out any, _ *grpc.ClientConn, opts ...grpc.CallOption) error {
		return call(ctx, Request{r.Authority, method, in, out, opts})
	}
	for _, intercept := range slices.Backward(c.hooks.Interceptors) {
		next := invoke
		invoke = func(ctx context.Context, method string, in, out any, cc *grpc.ClientConn, opts ...grpc.CallOption) error {
			return intercept(ctx, method, in, out, cc, next, opts...)
		}
	}
	return invoke(ctx, r.Method, r.In, r.Out, c.shown, r.Options...)
}

func (c *Caller) invoke(ctx context.Context, r Request, exchange Exchange) error {
	call, err := c.Begin(ctx, r)
	if err != nil {
		return call.End(nil, err)
	}
	return call.End(exchange(call.ctx, call.Encoded, call.opts.waitForReady))
}
