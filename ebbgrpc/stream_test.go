package ebbgrpc_test

import (
	"context"
	"net"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/ebbgrpc"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/extra"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// scripted runs each function that it is sent inside a stream's handler.
type scripted struct {
	health.UnimplementedHealthServer
	steps chan func(health.Health_WatchServer)
}

func (s scripted) Watch(_ *health.HealthCheckRequest, stream health.Health_WatchServer) error {
	for step := range s.steps {
		step(stream)
	}
	return nil
}

func TestAStreamCountsWhileItIsWorkedOn(t *testing.T) {
	g := must(gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: 4}))
	defer g.Close()
	server, l := grpc.NewServer(ebbgrpc.ServerOptions(g)...), must(net.Listen("tcp", "127.0.0.1:0"))
	handler := scripted{steps: make(chan func(health.Health_WatchServer))}
	defer close(handler.steps)
	health.RegisterHealthServer(server, handler)
	go func() { _ = server.Serve(l) }()
	defer server.Stop()
	conn := must(grpc.NewClient("passthrough:///"+l.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStreamInterceptor(ebbgrpc.StreamClient())))
	defer conn.Close()
	client := health.NewHealthClient(conn)

	// calls is how many baseline calls the gate counts, judged by how fast its busy time grows.
	calls := func() float64 {
		began, before := time.Now(), g.Stats().BaselineBusy
		time.Sleep(20 * time.Millisecond)
		return float64(g.Stats().BaselineBusy-before) / float64(time.Since(began))
	}
	await := func(what string, want float64) {
		t.Helper()
		for deadline := time.Now().Add(20 * time.Second); ; {
			if got := calls(); got > want-0.1 && got < want+0.1 {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("%s counts as %.1f calls, want %.0f", what, got, want)
			}
		}
	}
	must(client.Watch(t.Context(), new(health.HealthCheckRequest)))
	await("a stream that owes an answer", 1)
	handler.steps <- func(s health.Health_WatchServer) { _ = s.Send(new(health.HealthCheckResponse)) }
	await("an idle stream", 0)

	defer g.Baseline().End()
	waiting, resume := make(chan struct{}), make(chan struct{})
	defer close(resume)
	handler.steps <- func(s health.Health_WatchServer) { g.Waiting(s.Context(), func() { close(waiting); <-resume }) }
	<-waiting
	await("a call beside an idle stream in Waiting", 1)

	if _, err := client.Watch(extra.With(context.Background(), extra.Mark{}), new(health.HealthCheckRequest)); status.Code(err) != codes.FailedPrecondition {
		t.Errorf("extra work opened a stream on a baseline connection: %v", err)
	}
}
