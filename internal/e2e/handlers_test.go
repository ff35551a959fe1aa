package e2e_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/gzip"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbgrpc"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/lane"
	"github.com/lanternfeed/ebb/transport"
)

type jsonCodec struct{}

func (jsonCodec) Name() string                    { return "json" }
func (jsonCodec) Marshal(v any) ([]byte, error)   { return json.Marshal(v) }
func (jsonCodec) Unmarshal(b []byte, v any) error { return json.Unmarshal(b, v) }

func init() { encoding.RegisterCodec(jsonCodec{}) }

type (
	noteKey  struct{}
	traceKey struct{}
)

// witness is a service that tells, in its header, all that it can see of a call.
type witness struct {
	health.UnimplementedHealthServer
}

func (witness) Check(ctx context.Context, in *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	md, _ := metadata.FromIncomingContext(ctx)
	method, _ := grpc.Method(ctx)
	_, limited := ctx.Deadline()
	from, _ := peer.FromContext(ctx)
	host, _, _ := net.SplitHostPort(from.Addr.String())
	saw := fmt.Sprintf("%s %t %s %q %q %q %d %d %v %v %d", method, limited, host, md["own-bin"], md["token"], md["content-type"],
		len(md[":authority"]), len(md["user-agent"]), ctx.Value(noteKey{}), ctx.Value(traceKey{}), len(in.Service))
	if err := errors.Join(grpc.SendHeader(ctx, metadata.Pairs("saw", saw)), grpc.SetTrailer(ctx, metadata.Pairs("cost-bin", "\xff"))); err != nil {
		return nil, err
	}
	if grpc.SetHeader(ctx, metadata.Pairs("saw", "too late")) == nil {
		return nil, errors.New("a header was set after it was sent")
	}
	if in.Service == "fail" {
		s, _ := status.New(codes.NotFound, "no such model").WithDetails(in)
		return nil, s.Err()
	}
	return &health.HealthCheckResponse{Status: health.HealthCheckResponse_SERVING}, nil
}

func serverNote(note string) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, in any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
		if in.(*health.HealthCheckRequest).Service == "forbidden" {
			return nil, status.Error(codes.PermissionDenied, note)
		}
		return next(context.WithValue(ctx, noteKey{}, fmt.Sprintf("%v %s %T", ctx.Value(noteKey{}), note, info.Server)), in)
	}
}

func clientNote(note string) grpc.UnaryClientInterceptor {
	return func(ctx context.Context, method string, in, out any, cc *grpc.ClientConn, next grpc.UnaryInvoker, opts ...grpc.CallOption) error {
		return next(metadata.AppendToOutgoingContext(ctx, "own-bin", fmt.Sprint("\x00", note, cc.Target() != "")), method, in, out, cc, opts...)
	}
}

// tracer carries a trace from caller to server as OpenTelemetry's stats handlers do, and notes the caller's events.
type tracer struct{ client bool }

func (tracer) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context { return ctx }
func (tracer) HandleConn(context.Context, stats.ConnStats)                       {}

func (t tracer) TagRPC(ctx context.Context, info *stats.RPCTagInfo) context.Context {
	if t.client {
		return metadata.AppendToOutgoingContext(ctx, "traceparent", info.FullMethodName)
	}
	return context.WithValue(ctx, traceKey{}, metadata.ValueFromIncomingContext(ctx, "traceparent"))
}

func (tracer) HandleRPC(ctx context.Context, event stats.RPCStats) {
	told, ok := ctx.Value(noteKey{}).(*strings.Builder)
	if !ok {
		return
	}
	switch e := event.(type) {
	case *stats.Begin:
		told.WriteString(" begin")
	case *stats.OutPayload:
		fmt.Fprint(told, " sent ", e.Length, e.CompressedLength)
	case *stats.InPayload:
		fmt.Fprint(told, " got ", e.Length, e.CompressedLength)
	case *stats.End:
		fmt.Fprint(told, " end ", status.Code(e.Error))
	}
}

type bearer struct{ secure bool }

func (b bearer) RequireTransportSecurity() bool { return b.secure }
func (bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"Token": "secret"}, nil
}

var probes = map[string]struct {
	text    string
	options []grpc.CallOption
}{
	"plain":                     {},
	"a status with details":     {text: "fail"},
	"refused by an interceptor": {text: "forbidden"},
	"compressed":                {strings.Repeat("x", 10_000), []grpc.CallOption{grpc.UseCompressor(gzip.Name)}},
	"a registered codec":        {"x", []grpc.CallOption{grpc.CallContentSubtype("json")}},
	"a forced codec":            {"x", []grpc.CallOption{grpc.ForceCodec(jsonCodec{})}},
	"credentials":               {"x", []grpc.CallOption{grpc.PerRPCCredentials(bearer{}), grpc.WaitForReady(true)}},
	"credentials that need TLS": {"x", []grpc.CallOption{grpc.PerRPCCredentials(bearer{secure: true})}},
	"too large to send":         {"xxxx", []grpc.CallOption{grpc.MaxCallSendMsgSize(2)}},
	"too large to receive":      {"x", []grpc.CallOption{grpc.MaxCallRecvMsgSize(1)}},
	"an unknown compressor":     {"x", []grpc.CallOption{grpc.UseCompressor("none such")}},
}

// probe makes a call, and tells all that its caller can see.
func probe(ctx context.Context, conn grpc.ClientConnInterface, name string) string {
	var (
		header, trailer metadata.MD
		told            strings.Builder
		finished        int
	)
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, noteKey{}, &told), time.Minute)
	defer cancel()
	options := append([]grpc.CallOption{grpc.Header(&header), grpc.Trailer(&trailer), grpc.OnFinish(func(error) { finished++ })}, probes[name].options...)
	out, err := health.NewHealthClient(conn).Check(ctx, &health.HealthCheckRequest{Service: probes[name].text}, options...)
	s := status.Convert(err)
	if code := s.Code(); code == codes.Internal || code == codes.Unauthenticated || code == codes.ResourceExhausted {
		return fmt.Sprint(code, finished) // The caller's own refusals: how far those get is not promised.
	}
	return fmt.Sprintf("%v %v %v %q %q %d%s", out.GetStatus(), err, s.Details(), header["saw"], trailer["cost-bin"], finished, &told)
}

// hooked is a client and gates with interceptors and stats handlers.
type hooked struct {
	t      *testing.T
	relay  string
	client *ebb.Client
}

func startHooked(t *testing.T, interceptors ...grpc.UnaryClientInterceptor) hooked {
	s, err := server.Start(server.Config{Controller: true, Relay: true, Bootstrap: true, DataDir: t.TempDir(), Logger: silent, InitialConfig: []byte(`
pools: {model: {kind: opportunistic}, store: {kind: opportunistic}}
endpoints: {home: {cutoff: 2s, allow_slower_p99: true}}
plans: {better: {uses: {model: 1ms}, mode: live, users: 100%}}`)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Close() })
	client, err := ebb.New(ebb.Config{Relays: []string{s.RelayAddr()}, Logger: silent, Interceptors: interceptors, StatsHandlers: []stats.Handler{tracer{client: true}}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = client.Close() })
	return hooked{t, s.RelayAddr(), client}
}

func (h hooked) startGate(pool string, interceptors ...grpc.UnaryServerInterceptor) *gate.Gate {
	g, err := gate.New(gate.Config{Pool: pool, NoInterceptors: len(interceptors) == 0, Slots: 8, Relays: []string{h.relay}, Logger: silent, Interceptors: interceptors, StatsHandlers: []stats.Handler{tracer{}}})
	if err != nil {
		h.t.Fatal(err)
	}
	h.t.Cleanup(func() { _ = g.Close() })
	health.RegisterHealthServer(g, witness{})
	return g
}

// until runs plan until it tells what is wanted and ends for the wanted reason. Ebb may refuse any one attempt.
func (h hooked) until(what, want string, reason ebb.Reason, plan func(context.Context) string) {
	h.t.Helper()
	var got atomic.Value
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(2 * time.Millisecond) {
		res, _ := ebb.Do(h.t.Context(), h.client, ebb.Request{Endpoint: "home"}, func(context.Context) (int, error) { return 0, nil },
			ebb.Plans[int]{"better": func(ctx context.Context) (int, error) { got.Store(plan(ctx)); return 1, nil }})
		if got.Load() == want && (reason == "" || res.Reason == reason) {
			return
		}
	}
	h.t.Fatalf("%s:\n got %v\nwant %s, and %q", what, got.Load(), want, reason)
}

func TestCallsGoAsTheyDoUnderGRPC(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		outer, inner := serverNote("outer"), serverNote("inner")
		callers := []grpc.UnaryClientInterceptor{clientNote("outer"), clientNote("inner")}

		l, err := transport.Config{}.Listen("")
		if err != nil {
			t.Fatal(err)
		}
		plain := grpc.NewServer(grpc.ChainUnaryInterceptor(outer, inner), grpc.StatsHandler(tracer{}))
		health.RegisterHealthServer(plain, witness{})
		go func() { _ = plain.Serve(l) }()
		defer plain.Stop()
		reference, err := grpc.NewClient("passthrough:///"+l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) { return transport.Config{}.Dial(ctx, addr) }),
			grpc.WithChainUnaryInterceptor(callers...), grpc.WithStatsHandler(tracer{client: true}))
		if err != nil {
			t.Fatal(err)
		}
		defer reference.Close()

		laneListener, err := transport.Config{}.Listen("")
		if err != nil {
			t.Fatal(err)
		}
		laneServer := lane.NewServer(func(ctx context.Context, in any, info *grpc.UnaryServerInfo, next grpc.UnaryHandler) (any, error) {
			return outer(ctx, in, info, func(ctx context.Context, in any) (any, error) { return inner(ctx, in, info, next) })
		}, tracer{})
		health.RegisterHealthServer(laneServer, witness{})
		go func() { _ = laneServer.Serve(laneListener) }()
		defer laneServer.Close()
		overLane := lane.Dial(transport.Config{}, laneListener.Addr().String(), lane.WithInterceptors(callers...), lane.WithStatsHandler(tracer{client: true}))
		defer overLane.Close()

		h := startHooked(t, append(callers, ebbgrpc.Client())...)
		h.startGate("store", outer, inner)
		next := h.client.Forward(ebb.Hop{Pool: "store", Cost: time.Millisecond})
		var forwarded atomic.Value
		h.startGate("model", func(ctx context.Context, in any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if name, ok := strings.CutPrefix(in.(*health.HealthCheckRequest).Service, "forward "); ok {
				forwarded.Store(probe(ctx, next, name))
			}
			return handler(ctx, in)
		}, outer, inner)

		for name := range probes {
			want := probe(t.Context(), reference, name)
			t.Log(name, ": ", want)
			if got := probe(t.Context(), overLane, name); got != want {
				t.Errorf("%s, over a lane:\n got %s\nwant %s", name, got, want)
			}
			h.until(name+", to a stage", want, "", func(ctx context.Context) string { return probe(ctx, ebb.Stage(ctx, "model"), name) })
			h.until(name+", forwarded", want, "", func(ctx context.Context) string {
				_, _ = health.NewHealthClient(ebb.Stage(ctx, "model")).Check(ctx, &health.HealthCheckRequest{Service: "forward " + name})
				return fmt.Sprint(forwarded.Load())
			})
		}
	})
}

func TestInterceptorsCannotHideOrRetryAFailure(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		h := startHooked(t, func(ctx context.Context, method string, in, out any, cc *grpc.ClientConn, next grpc.UnaryInvoker, opts ...grpc.CallOption) error {
			opts = append(opts, grpc.UseCompressor(gzip.Name))
			switch ctx.Value(noteKey{}) {
			case "swallow":
				_ = next(ctx, method, in, out, cc, opts...)
				return nil
			case "retry":
				_ = next(ctx, method, in, out, cc, opts...)
				return next(ctx, method, new(health.HealthCheckRequest), out, cc, opts...)
			case "cache":
				return nil
			}
			return next(ctx, method, in, out, cc, opts...)
		})
		h.startGate("model")
		for trick, want := range map[string]codes.Code{"swallow": codes.NotFound, "retry": codes.FailedPrecondition} {
			h.until(trick, want.String(), "failed", func(ctx context.Context) string {
				_, err := health.NewHealthClient(ebb.Stage(ctx, "model")).Check(context.WithValue(ctx, noteKey{}, trick), &health.HealthCheckRequest{Service: "fail"})
				return status.Code(err).String()
			})
		}
		chain := func(trick string) func(context.Context) string {
			return func(ctx context.Context) string {
				var outs [2]health.HealthCheckResponse
				step := func(i int, carry ...string) ebb.Step {
					return ebb.Step{Stage: "model", Method: health.Health_Check_FullMethodName, In: new(health.HealthCheckResponse), Out: &outs[i], Carry: carry}
				}
				err := ebb.Chain(context.WithValue(ctx, noteKey{}, trick), step(0), step(1, "status"))
				return fmt.Sprint(outs[0].Status, outs[1].Status, err == nil)
			}
		}
		h.until("a compressed chain", "SERVING SERVING true", "enhanced", chain(""))
		h.until("a chain cut short", "UNKNOWN UNKNOWN false", "failed", chain("cache"))
	})
}
