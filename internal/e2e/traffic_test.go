package e2e_test

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/ops/admin"
	"github.com/lanternfeed/ebb/internal/ops/server"
	"github.com/lanternfeed/ebb/transport"
)

// addModel adds one to the pool named model.
func addModel(t *testing.T, s *server.Server, slots int) {
	g, err := gate.New(gate.Config{Pool: "model", NoInterceptors: true, Slots: slots, Relays: []string{s.RelayAddr()}, Logger: silent})
	fatalOnError(t)(nil, err)
	t.Cleanup(func() { _ = g.Close() })
	g.HandleOpaque(costly{}.handle)
}

// callModel keeps a slot of such a replica for some time.
func callModel(ctx context.Context, takes time.Duration) error {
	_, err := health.NewHealthClient(ebb.Stage(ctx, "model")).Check(ctx, &health.HealthCheckRequest{Service: takes.String()})
	return err
}

func startClient(t *testing.T, s *server.Server) *ebb.Client {
	client, err := ebb.New(ebb.Config{Relays: []string{s.RelayAddr()}, Logger: silent})
	fatalOnError(t)(nil, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func operate(t *testing.T, s *server.Server) *admin.Client {
	op, err := admin.Dial(transport.Config{}, []string{s.Addr()})
	fatalOnError(t)(nil, err)
	t.Cleanup(func() { _ = op.Close() })
	return op
}

// offer runs the requests that next draws, at random times and at a rate a second, until the test ends.
func offer(t *testing.T, rate float64, next func(*rand.Rand) func()) {
	var load sync.WaitGroup
	t.Cleanup(load.Wait)
	load.Go(func() {
		for random := rand.New(rand.NewPCG(1, 2)); t.Context().Err() == nil; time.Sleep(time.Duration(random.ExpFloat64() / rate * 1e9)) {
			load.Go(next(random))
		}
	})
}
