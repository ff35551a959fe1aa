package lane_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/lane"
	"github.com/lanternfeed/ebb/transport"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// service borrows a generated gRPC service for its stubs.
type service struct {
	health.UnimplementedHealthServer
	check func(ctx context.Context, text string) error
}

func (s service) Check(ctx context.Context, r *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	return &health.HealthCheckResponse{Status: health.HealthCheckResponse_ServingStatus(len(r.Service))}, s.check(ctx, r.Service)
}

func listen(t testing.TB, addr string) net.Listener {
	l, err := transport.Config{}.Listen(addr)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func serve(t testing.TB, l net.Listener, check func(context.Context, string) error) *lane.Server {
	s := lane.NewServer(nil)
	health.RegisterHealthServer(s, service{check: check})
	go func() { _ = s.Serve(l) }()
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func dial(t testing.TB, l net.Listener) health.HealthClient {
	c := lane.Dial(transport.Config{}, l.Addr().String())
	t.Cleanup(func() { _ = c.Close() })
	return health.NewHealthClient(c)
}

func check(ctx context.Context, c health.HealthClient, text string) error {
	r, err := c.Check(ctx, &health.HealthCheckRequest{Service: text})
	if err == nil && int(r.Status) != len(text) {
		return fmt.Errorf("sent %d bytes, and the answer is to a call of %d", len(text), r.Status)
	}
	return err
}

func fine(context.Context, string) error { return nil }

func TestConcurrentCallsGetTheirOwnAnswers(t *testing.T) {
	l := listen(t, "")
	// Buffers pass from call to call, so each length has a text of its own.
	textOf := func(length int) string { return strings.Repeat(string(rune('!'+length%89)), length) }
	serve(t, l, func(_ context.Context, text string) error {
		if text != textOf(len(text)) {
			return fmt.Errorf("a call of %d bytes arrived changed", len(text))
		}
		return nil
	})
	c := dial(t, l)
	var calls sync.WaitGroup
	for i := range 100 {
		calls.Go(func() {
			for j := range 5 {
				if err := check(t.Context(), c, textOf(i*i*5+j)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	calls.Wait()
}

func TestStatusMetadataAndDeadlineTravel(t *testing.T) {
	l := listen(t, "")
	serve(t, l, func(ctx context.Context, _ string) error {
		_, limited := ctx.Deadline()
		return status.Error(codes.NotFound, fmt.Sprint(metadata.ValueFromIncomingContext(ctx, "trace"), limited))
	})
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(t.Context(), "trace", "abc"), time.Minute)
	defer cancel()
	if s := status.Convert(check(ctx, dial(t, l), "")); s.Code() != codes.NotFound || s.Message() != "[abc] true" {
		t.Errorf("got %v", s)
	}
}

func TestCancellationReachesTheHandler(t *testing.T) {
	l := listen(t, "")
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan struct{})
	serve(t, l, func(ctx context.Context, _ string) error {
		cancel()
		<-ctx.Done()
		close(ended)
		return nil
	})
	if err := check(ctx, dial(t, l), ""); status.Code(err) != codes.Canceled {
		t.Errorf("got %v", err)
	}
	<-ended
}

func TestBadCallsAreRefusedAndTheLaneLivesOn(t *testing.T) {
	l := listen(t, "")
	serve(t, l, fine)
	conn := lane.Dial(transport.Config{}, l.Addr().String())
	defer conn.Close()
	c := health.NewHealthClient(conn)
	if err := check(t.Context(), c, strings.Repeat("x", 5<<20)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("5 MiB: %v", err)
	}
	if err := conn.Invoke(t.Context(), "/no/Such", &health.HealthCheckRequest{}, nil); status.Code(err) != codes.Unimplemented {
		t.Errorf("unknown method: %v", err)
	}
	if err := check(t.Context(), c, "ok"); err != nil {
		t.Error(err)
	}
}

func TestABreakFailsItsCallsAndTheNextCallReconnects(t *testing.T) {
	l := listen(t, "")
	reached := make(chan struct{})
	first := serve(t, l, func(ctx context.Context, _ string) error {
		close(reached)
		<-ctx.Done()
		return nil
	})
	c, failed := dial(t, l), make(chan error)
	go func() { failed <- check(t.Context(), c, "") }()
	<-reached
	_ = first.Close()
	if err := <-failed; status.Code(err) != codes.Unavailable {
		t.Errorf("got %v", err)
	}
	serve(t, listen(t, l.Addr().String()), fine)
	if err := check(t.Context(), c, "again"); err != nil {
		t.Error(err)
	}
}

// BenchmarkCall times a call with 2 KB, both ends in this process. With -cpu 1
// the time is the CPU of both.
func BenchmarkCall(b *testing.B) {
	run := func(b *testing.B, c health.HealthClient) {
		text := strings.Repeat("x", 2048)
		b.ReportAllocs()
		for b.Loop() {
			if err := check(b.Context(), c, text); err != nil {
				b.Fatal(err)
			}
		}
	}
	b.Run("lane", func(b *testing.B) {
		l := listen(b, "")
		serve(b, l, fine)
		run(b, dial(b, l))
	})
	b.Run("grpc", func(b *testing.B) {
		s, l, err := transport.Config{}.GRPCServer("127.0.0.1:0", grpc.WaitForHandlers(true))
		if err != nil {
			b.Fatal(err)
		}
		health.RegisterHealthServer(s, service{check: fine})
		go func() { _ = s.Serve(l) }()
		defer s.Stop()
		conn, err := transport.Config{}.GRPCClient(l.Addr().String())
		if err != nil {
			b.Fatal(err)
		}
		defer conn.Close()
		run(b, health.NewHealthClient(conn))
	})
}

func TestWaitForReadyOutlastsAServerThatIsDown(t *testing.T) {
	l := listen(t, "")
	_ = l.Close()
	c, done := dial(t, l), make(chan error)
	if err := check(t.Context(), c, ""); status.Code(err) != codes.Unavailable {
		t.Errorf("without it: %v", err)
	}
	go func() {
		_, err := c.Check(t.Context(), new(health.HealthCheckRequest), grpc.WaitForReady(true))
		done <- err
	}()
	time.Sleep(100 * time.Millisecond)
	serve(t, listen(t, l.Addr().String()), fine)
	if err := <-done; err != nil {
		t.Error(err)
	}
}

func TestACallWhoseContextHasEndedIsNotSent(t *testing.T) {
	l := listen(t, "")
	serve(t, l, func(_ context.Context, text string) error {
		if text != "" {
			t.Errorf("a call that was %s ran", text)
		}
		return nil
	})
	c := dial(t, l)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	expired, cancel := context.WithTimeout(t.Context(), -time.Second)
	defer cancel()
	for range 100 {
		for want, ctx := range map[codes.Code]context.Context{codes.Canceled: cancelled, codes.DeadlineExceeded: expired} {
			if err := check(ctx, c, want.String()); status.Code(err) != want {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
		if err := check(t.Context(), c, ""); err != nil {
			t.Fatal(err)
		}
	}
}
