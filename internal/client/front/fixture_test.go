package front

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	scripted "github.com/lanternfeed/ebb/internal/client/script"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestMain(m *testing.M) {
	slowtest.Overlap()
	slog.SetDefault(slog.New(slog.DiscardHandler))
	goleak.VerifyTestMain(m)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func listen() net.Listener { return must(net.Listen("tcp", "127.0.0.1:0")) }

const predict = "/test.Model/Predict"

// startFront has a route over HTTP, one over gRPC, and two for difftest's calls.
func startFront(t testing.TB, backend string, client *ebb.Client, changes ...func(*Front)) (*Front, string) {
	routes := must(ParseRoutes([]string{"/predict plan=heavy pool=model path=/heavy", predict + " plan=heavy pool=model",
		"/m/Echo plan=heavy pool=model", "/m/Watch plan=heavy pool=model"}))
	f, l := New(Config{Backend: backend, Routes: routes, Client: client, Logger: slog.New(slog.DiscardHandler)}), listen()
	f.silentFor, f.grantWithin = leaveWithin, time.Hour
	for _, change := range changes {
		change(f)
	}
	go f.Serve(l)
	t.Cleanup(f.Close)
	return f, l.Addr().String()
}

// stage is a pool. It is given each call, and fills in the reply.
type stage func(ctx context.Context, method string, in, out proto.Message) error

func (s stage) Invoke(ctx context.Context, method string, in, out any, _ ...grpc.CallOption) error {
	raw, ok := in.(*[]byte)
	if !ok {
		return s(ctx, method, in.(proto.Message), out.(proto.Message))
	}
	var request, reply message
	err := cmp.Or(proto.Unmarshal(*raw, &request), s(ctx, method, &request, &reply))
	*out.(*[]byte) = must(proto.Marshal(&reply))
	return err
}

func (stage) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	panic("a plan opened a stream")
}

// heavy answers with "heavy:" and the request, over either protocol.
var heavy stage = func(_ context.Context, _ string, in, out proto.Message) error {
	if r, ok := in.(*pb.TunnelRequest); ok {
		proto.Merge(out, &pb.TunnelResponse{Status: http.StatusOK, Body: append([]byte("heavy:"), r.GetBody()...), Headers: []*pb.TunnelHeader{{Name: "Model", Value: []byte("heavy")}}})
		return nil
	}
	out.(*message).Value = append([]byte("heavy:"), in.(*message).GetValue()...)
	return nil
}

// endings are the ways for a plan to end. Only the first is served.
func endings(t testing.TB) map[string]*ebb.Client {
	return map[string]*ebb.Client{
		"enhanced": ebbtest.Enhanced(t, "heavy", heavy),
		"dark":     ebbtest.Dark(t, "heavy", heavy),
		"no_lease": ebbtest.Baseline(t),
		"late":     ebbtest.Late(t, "heavy"),
		"refused":  ebbtest.Refused(t, "heavy"),
		"failed":   ebbtest.Enhanced(t, "heavy", stage(func(context.Context, string, proto.Message, proto.Message) error { panic("broken") })),
	}
}

// holding serves the pool's answers, and holds baseline's for the cutoff at most.
func holding(t testing.TB, cutoff time.Duration, pool stage) *ebb.Client {
	client := must(ebb.New(ebb.Config{Script: scripted.Script{
		Stub: &scripted.Stub{Ending: choose.Enhanced, Conn: pool},
		Decide: func(in *choose.Input) choose.Decision {
			if !in.Has("heavy") {
				return choose.Decision{Reason: choose.NoPlan}
			}
			return choose.Decision{Plan: &choose.Plan{Name: "heavy"}, About: "heavy", Reason: choose.Chosen, Cutoff: cutoff}
		},
	}}))
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// stuck is a pool that never answers.
var stuck stage = func(ctx context.Context, _ string, _, _ proto.Message) error { <-ctx.Done(); return ctx.Err() }

// light is baseline over HTTP.
func light(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	w.Header().Set("Model", "light")
	w.Header().Set("Only-Light", "1")
	w.Header().Set(labelHeader, "forged")
	_, _ = w.Write(append([]byte("light:"), body...))
}

func serveHTTP(t testing.TB, handler http.HandlerFunc) string {
	l, server := listen(), &http.Server{Handler: handler, Protocols: new(http.Protocols), ErrorLog: slog.NewLogLogger(slog.DiscardHandler, 0)}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(func() { server.Close() })
	return l.Addr().String()
}

// eachHTTP runs a test with a client of each version.
func eachHTTP(t *testing.T, test func(*testing.T, *http.Client)) {
	for name, h2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			// HTTP/2's smallest windows, so that every large answer has to wait for room.
			via := &http.Transport{Protocols: new(http.Protocols), HTTP2: &http.HTTP2Config{MaxReceiveBufferPerConnection: 64 << 10, MaxReceiveBufferPerStream: 20 << 10}}
			via.Protocols.SetHTTP1(!h2)
			via.Protocols.SetUnencryptedHTTP2(h2)
			defer via.CloseIdleConnections()
			test(t, &http.Client{Transport: via})
		})
	}
}

type message = wrapperspb.BytesValue

// lightGRPC is baseline over gRPC. It answers each message of a stream.
func lightGRPC(_ any, s grpc.ServerStream) error {
	for {
		var in message
		if err := s.RecvMsg(&in); err != nil {
			return nil
		}
		if err := s.SendMsg(&message{Value: append([]byte("light:"), in.Value...)}); err != nil {
			return err
		}
	}
}

func serveGRPC(t testing.TB, handler grpc.StreamHandler, options ...grpc.ServerOption) (*grpc.Server, string) {
	l, server := listen(), grpc.NewServer(append(options, grpc.UnknownServiceHandler(handler), grpc.MaxRecvMsgSize(64<<20))...)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return server, l.Addr().String()
}

func dial(t testing.TB, addr string, options ...grpc.DialOption) *grpc.ClientConn {
	conn := must(grpc.NewClient("passthrough:///"+addr, append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(64<<20)))...))
	t.Cleanup(func() { conn.Close() })
	return conn
}

// gated is a pool that answers once the returned function has been called.
func gated() (pool stage, open func()) {
	opened, open := context.WithCancel(context.Background())
	return func(ctx context.Context, method string, in, out proto.Message) error {
		select {
		case <-opened.Done():
			return heavy(ctx, method, in, out)
		case <-ctx.Done():
			return ctx.Err()
		}
	}, open
}
