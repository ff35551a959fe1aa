package peers

import (
	"context"
	"math"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lane"
	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
)

// gateway is a central priority queue in front of the replicas, as an inference gateway
// has. It holds each call until a replica has room, and sheds what cannot finish.
// Reserved hosts are called directly: it cannot see their baseline, and would add a round trip to each stage.
type gateway struct {
	pb.UnimplementedFeedServiceServer
	replicas     pool
	cores, depth int // of each replica

	mu    sync.Mutex
	queue queue
}

func serveGateway(s Setting, env node.Env, listener net.Listener) error {
	replicas, err := dial(env.Wire, env.Replicas)
	if err != nil {
		return err
	}
	cores, server := env.Slots, lane.NewServer(nil)
	depth := max(1, int(math.Round(s.Depth*float64(cores))))
	if env.Fleet.Scenario.Service.Batch != nil { // Its slots hold two batches already.
		depth = cores
	}
	pb.RegisterFeedServiceServer(server, &gateway{
		replicas: replicas, cores: cores, depth: depth, queue: queue{lean: milliseconds(s.LeanMs), travel: 2 * milliseconds(s.HopMs)},
	})
	go func() { _ = server.Serve(listener) }() // It lasts as long as the listener.
	return nil
}

// Score queues a call again if its replica turns out to be gone.
func (g *gateway) Score(ctx context.Context, in *pb.ScoreRequest) (out *pb.ScoreResponse, err error) {
	s, _ := sheddableOf(ctx)
	for range g.replicas {
		if out, err = g.forward(ctx, s, in); status.Code(err) != codes.Unavailable {
			return out, err
		}
	}
	return nil, errShed
}

func (g *gateway) forward(ctx context.Context, s sheddable, in *pb.ScoreRequest) (*pb.ScoreResponse, error) {
	var w *waiter
	deadline, _ := ctx.Deadline()
	g.change(func() { w = g.queue.offer(s, deadline, time.Now(), g.cores*g.replicas.live()) })
	if w == nil || !w.await(ctx, func(w *waiter) { g.change(func() { g.queue.withdraw(w) }) }) {
		return nil, errShed
	}
	defer g.change(func() { w.host.end(s.cost) })
	ctx, cancel := context.WithDeadline(s.mark(ctx), deadline.Add(-g.queue.travel/2))
	defer cancel()
	return pb.NewFeedServiceClient(w.host).Score(ctx, in)
}

// change makes an edit under the lock, and then fills the replicas.
func (g *gateway) change(edit func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	edit()
	for g.queue.shed(time.Now()); len(g.queue.waiting) > 0; {
		h := g.replicas.leastBusy(func(h *host) bool { return int(h.calls.Load()) < g.depth })
		if h == nil {
			return
		}
		h.begin(g.queue.waiting[0].cost)
		g.queue.admit(h)
	}
}
