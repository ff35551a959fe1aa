package lanternfeed

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// cheapCosts is a fiftieth of the default, so that tests burn little.
func cheapCosts() Costs {
	costs := DefaultCosts()
	for plan := range costs {
		for stage := range costs[plan] {
			costs[plan][stage] /= 50
		}
	}
	return costs
}

// fleet is three serving hosts, two feature shards and one host for extra work, none with a gate.
type fleet struct {
	serving, features []*Host
	spare             *Host
	*Frontend

	mu    sync.Mutex
	extra []ExtraWork
}

func startFleet(t testing.TB, host HostConfig, front FrontendConfig) *fleet {
	t.Helper()
	return startShardedFleet(t, host, front, 1)
}

func startShardedFleet(t testing.TB, host HostConfig, front FrontendConfig, hostsPerShard int) *fleet {
	t.Helper()
	f := new(fleet)
	host.Wire, host.Costs = front.Wire, front.Costs
	host.OnExtra = func(w ExtraWork) {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.extra = append(f.extra, w)
	}
	start := func(n int) (hosts []*Host, addrs []string) {
		for range n {
			host.Seed++
			h, err := StartHost(host)
			must(t, err)
			t.Cleanup(h.Close)
			hosts, addrs = append(hosts, h), append(addrs, h.Addr())
		}
		return hosts, addrs
	}
	f.serving, front.Serving = start(3)
	features, addrs := start(2 * hostsPerShard)
	f.features, front.Features = features, slices.Collect(slices.Chunk(addrs, len(addrs)/2))
	spare, _ := start(1)
	f.spare = spare[0]
	if d, ok := front.Strategy.(*direct); ok {
		conn, err := front.Wire.Dial(f.spare.Addr())
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		d.conn = conn
	}
	front.Timeout = time.Minute
	var err error
	f.Frontend, err = NewFrontend(front)
	must(t, err)
	t.Cleanup(f.Close)
	must(t, f.Warm(t.Context()))
	return f
}

// mustRank checks that the request is answered with exactly the plan's ranking.
func (f *fleet) mustRank(t testing.TB, id uint64, want ranking.Plan) Reply {
	t.Helper()
	r := Request{Request: ranking.Request{ID: id, User: id * 7, Size: 0.3 + float64(id%5)/3}, Shard: int(id % 2)}
	reply, err := f.Rank(t.Context(), r)
	if err != nil || reply.Served != want || reply.Ranking != ranking.Rank(r.Request, want) {
		t.Errorf("request %d: got %+v, %v; want the %v ranking", id, reply, err, want)
	}
	return reply
}

// direct runs one plan for every request on one host, and waits for it.
type direct struct {
	plan  ranking.Plan
	parts int
	conn  Conn
}

func (d *direct) Serve(ctx context.Context, w *Work) (Reply, error) {
	enhanced := make(chan Reply, 1)
	go func() {
		defer close(enhanced)
		if whole, err := w.Plan(ctx, d.plan, d); err == nil {
			enhanced <- Reply{Ranking: whole, Served: d.plan, Attempted: d.plan}
		}
	}()
	base, err := w.Baseline(ctx)
	if err != nil {
		return Reply{}, err
	}
	if reply, ok := <-enhanced; ok {
		return reply, nil
	}
	return Reply{Ranking: base, Attempted: d.plan}, nil
}

func (d *direct) Split(ctx context.Context, maxParts int, run PartFunc) ([]ranking.Ranking, error) {
	parts := make([]ranking.Ranking, min(d.parts, maxParts))
	var group errgroup.Group
	for i := range parts {
		group.Go(func() (err error) {
			parts[i], err = run(ctx, i, len(parts))
			return err
		})
	}
	return parts, group.Wait()
}

func (d *direct) Conn(context.Context, Stage) grpc.ClientConnInterface { return d.conn }

func (*direct) FanOut(ctx context.Context, shards int, call PieceFunc) error {
	return AtOnce(ctx, shards, call)
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
