package front

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

// ask checks that the answer is wholly that of the model which its label names, and returns the reason.
func ask(t *testing.T, conn *grpc.ClientConn, request []byte, options ...grpc.CallOption) string {
	var out message
	var header metadata.MD
	if err := conn.Invoke(t.Context(), predict, &message{Value: request}, &out, append(options, grpc.Header(&header))...); err != nil {
		t.Error(err)
		return ""
	}
	model := map[string]string{"[baseline]": "light:", "[enhanced]": "heavy:"}[fmt.Sprint(header.Get(labelHeader))]
	if model == "" || !bytes.Equal(out.Value, append([]byte(model), request...)) {
		t.Errorf("%v came with %d bytes: %.20q", header, len(out.Value), out.Value)
		return ""
	}
	return header.Get(reasonHeader)[0]
}

// unary answers only once the request has ended, as a unary method does.
func unary(_ any, s grpc.ServerStream) error {
	var in message
	if err := s.RecvMsg(&in); err != nil {
		return err
	}
	_ = s.RecvMsg(new(message))
	return s.SendMsg(&message{Value: append([]byte("light:"), in.Value...)})
}

func TestAGRPCAnswerIsWhollyOneModelsAndSaysWhich(t *testing.T) {
	slowtest.Sweep(t)
	for reason, sdk := range endings(t) {
		_, backend := serveGRPC(t, unary)
		_, addr := startFront(t, backend, sdk)
		for _, conn := range []*grpc.ClientConn{dial(t, addr), dial(t, addr, grpc.WithStaticStreamWindowSize(64<<10), grpc.WithStaticConnWindowSize(64<<10))} {
			var callers sync.WaitGroup
			for caller, size := range []int{0, 1, 100, 100, 5000, maxFrame, 700_000} {
				callers.Go(func() {
					for i := range 4 {
						var options []grpc.CallOption
						if i == 1 {
							options = append(options, grpc.UseCompressor(gzip.Name))
						}
						if got := ask(t, conn, bytes.Repeat([]byte{byte(16*caller + i)}, size), options...); got != reason {
							t.Errorf("%d bytes: the reason is %q, want %q", size, got, reason)
						}
					}
				})
			}
			callers.Wait()
			if got := ask(t, conn, make([]byte, maxBody+1)); got != "excluded" {
				t.Errorf("a request over the limit has the reason %q", got)
			}
		}
	}
}

func TestDiscardedAnswersUseUpNoWindow(t *testing.T) {
	slowtest.Sweep(t)
	_, backend := serveGRPC(t, func(_ any, s grpc.ServerStream) error {
		_ = s.RecvMsg(new(message))
		_ = s.RecvMsg(new(message))
		return s.SendMsg(&message{Value: make([]byte, backendWindow/8)})
	})
	_, addr := startFront(t, backend, ebbtest.Enhanced(t, "heavy", heavy))
	conn := dial(t, addr)
	for range 20 {
		ask(t, conn, nil)
	}
}

func TestMetadataAndStatusPassThrough(t *testing.T) {
	const binary = "\x00\xff"
	_, backend := serveGRPC(t, func(_ any, s grpc.ServerStream) error {
		in, _ := metadata.FromIncomingContext(s.Context())
		if _, bounded := s.Context().Deadline(); !bounded || in.Get("ebb-user") != nil {
			t.Errorf("baseline got %v, and a deadline: %v", in, bounded)
		}
		_ = s.SendHeader(metadata.MD{"echo-bin": in["key-bin"], "long": in["long"]})
		s.SetTrailer(metadata.Pairs("last", "word"))
		return status.Error(codes.PermissionDenied, "nö")
	})
	_, addr := startFront(t, backend, ebbtest.Enhanced(t, "heavy", heavy))
	long := string(bytes.Repeat([]byte("^~"), 3*maxFrame))
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "key-bin", binary, "long", long, "ebb-user", "u"), time.Minute)
	defer cancel()
	conn := dial(t, addr)
	for _, method := range []string{predict, "/test.Model/Other"} {
		var header, trailer metadata.MD
		err := conn.Invoke(ctx, method, new(message), new(message), grpc.Header(&header), grpc.Trailer(&trailer))
		if s := status.Convert(err); s.Code() != codes.PermissionDenied || s.Message() != "nö" || !slices.Equal(header["echo-bin"], []string{binary}) ||
			!slices.Equal(header["long"], []string{long}) || !slices.Equal(trailer["last"], []string{"word"}) {
			t.Errorf("%s: %v, %.100v, %v", method, err, header, trailer)
		}
	}

	_, backend = serveGRPC(t, unary)
	_, addr = startFront(t, backend, ebbtest.Enhanced(t, "heavy", stage(func(ctx context.Context, method string, in, out proto.Message) error {
		if md, _ := metadata.FromOutgoingContext(ctx); method != predict || len(md) != 2 || md["key-bin"][0] != binary {
			t.Errorf("the plan got %s with %.100v", method, md)
		}
		return heavy(ctx, method, in, out)
	})))
	var out message
	if err := dial(t, addr).Invoke(ctx, predict, new(message), &out); string(out.Value) != "heavy:" {
		t.Errorf("the answer is %q: %v", out.Value, err)
	}
}

func TestStreamsPassOnAndOffTheRoutesAndCancelledOnesLeaveNothing(t *testing.T) {
	_, backend := serveGRPC(t, lightGRPC, grpc.MaxConcurrentStreams(50))
	f, addr := startFront(t, backend, ebbtest.Enhanced(t, "heavy", heavy))
	conn := dial(t, addr)
	for i := range 400 {
		ctx, cancel := context.WithCancel(t.Context())
		s := must(conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, []string{predict, "/test.Model/Chat"}[i%2]))
		for _, word := range []string{"a", "b"} {
			var out message
			_ = s.SendMsg(&message{Value: []byte(word)})
			if err := s.RecvMsg(&out); string(out.Value) != "light:"+word {
				t.Fatalf("stream %d said %q: %v", i, out.Value, err)
			}
		}
		if i%3 == 0 {
			_ = s.CloseSend()
			if err := s.RecvMsg(new(message)); err != io.EOF { //nolint:errorlint // gRPC promises the value
				t.Fatalf("stream %d ended with %v", i, err)
			}
		}
		cancel()
	}
	f.Drain(t.Context(), time.Millisecond)
}

// slowly is heavy after a while, so that baseline's answers are held and leave out of order.
var slowly stage = func(ctx context.Context, method string, in, out proto.Message) error {
	time.Sleep(time.Duration(proto.Size(in)%16) * time.Millisecond)
	return heavy(ctx, method, in, out)
}

func TestBackendsThatLimitStreamsAndRecycleConnectionsFailNoCall(t *testing.T) {
	for _, sdk := range []string{"enhanced", "dark"} {
		_, backend := serveGRPC(t, unary, grpc.MaxConcurrentStreams(4), grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: 50 * time.Millisecond}))
		client := ebbtest.Dark(t, "heavy", slowly)
		if sdk == "enhanced" {
			client = ebbtest.Enhanced(t, "heavy", slowly)
		}
		_, addr := startFront(t, backend, client)
		conn := dial(t, addr)
		var callers sync.WaitGroup
		for caller := range 16 {
			callers.Go(func() {
				for i := range 15 {
					ask(t, conn, make([]byte, caller+i))
				}
			})
		}
		callers.Wait()
	}
}

func TestHeldAnswersDoNotMakeTheCallerSeemToPingTooMuch(t *testing.T) {
	var conns sync.Map
	var opened atomic.Int32
	_, backend := serveGRPC(t, func(_ any, s grpc.ServerStream) error {
		from, _ := peer.FromContext(s.Context())
		if _, known := conns.LoadOrStore(from.Addr.String(), nil); !known {
			opened.Add(1)
		}
		return unary(nil, s)
	})
	_, addr := startFront(t, backend, ebbtest.Dark(t, "heavy", slowly))
	conn := dial(t, addr)
	for range 5 {
		var callers sync.WaitGroup
		for caller := range 16 {
			callers.Go(func() { ask(t, conn, make([]byte, caller)) })
		}
		callers.Wait()
	}
	if opened.Load() != 1 {
		t.Errorf("the backend hung up: it saw %d connections", opened.Load())
	}
}

func TestAHeldAnswerOutlivesTheBackend(t *testing.T) {
	running, release := make(chan struct{}), make(chan struct{})
	arrived := make(chan struct{})
	server, backend := serveGRPC(t, func(_ any, s grpc.ServerStream) error { close(arrived); return unary(nil, s) })
	_, addr := startFront(t, backend, ebbtest.Dark(t, "heavy", stage(func(ctx context.Context, method string, in, out proto.Message) error {
		close(running)
		<-release
		return heavy(ctx, method, in, out)
	})))
	go func() { <-running; <-arrived; server.GracefulStop(); close(release) }()
	ask(t, dial(t, addr), make([]byte, 1000))
}
