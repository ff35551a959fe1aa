package peers

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// ejection is how long a host that could not be reached is passed over.
const ejection = time.Second

// hosts is a client's own connections for extra calls, apart from baseline's.
type hosts struct {
	serving, features, replicas []*host
}

type host struct {
	lanternfeed.Conn
	inFlight     atomic.Int32
	ejectedUntil atomic.Int64
}

func dialAll(env node.Env) (*hosts, error) {
	var errs []error
	dial := func(addrs []string) (pool []*host) {
		for _, addr := range addrs {
			conn, err := env.Wire.Dial(addr)
			pool, errs = append(pool, &host{Conn: conn}), append(errs, err)
		}
		return pool
	}
	h := &hosts{dial(env.Serving), dial(env.Features), dial(env.Replicas)}
	return h, errors.Join(errs...)
}

func (h *host) Invoke(ctx context.Context, method string, in, out any, _ ...grpc.CallOption) error {
	defer h.inFlight.Add(-1)
	err := h.Conn.Invoke(ctx, method, in, out)
	if status.Code(err) == codes.Unavailable {
		h.ejectedUntil.Store(time.Now().Add(ejection).UnixNano())
	}
	return err
}

// leastBusy is the usual client-side balancer: the fewest calls in flight, with outliers ejected.
func leastBusy(pool []*host) *host {
	now, first := time.Now().UnixNano(), rand.N(len(pool))
	best := pool[first]
	for i := range pool {
		h := pool[(first+i)%len(pool)]
		if h.ejectedUntil.Load() < now && (best.ejectedUntil.Load() >= now || h.inFlight.Load() < best.inFlight.Load()) {
			best = h
		}
	}
	best.inFlight.Add(1)
	return best
}

// direct places one request's calls straight on the hosts.
type direct struct {
	*hosts
	shard, parts int
}

func (d direct) Conn(_ context.Context, stage lanternfeed.Stage) grpc.ClientConnInterface {
	switch stage {
	case lanternfeed.Feature:
		return leastBusy(d.features[d.shard : d.shard+1])
	case lanternfeed.Heavy:
		return leastBusy(d.replicas)
	}
	return leastBusy(d.serving)
}

func (d direct) Split(ctx context.Context, most int, run lanternfeed.PartFunc) ([]ranking.Ranking, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	parts := max(1, min(d.parts, most))
	results, errs := make([]ranking.Ranking, parts), make([]error, parts)
	var running sync.WaitGroup
	for i := range parts {
		running.Go(func() {
			if results[i], errs[i] = run(ctx, i, parts); errs[i] != nil {
				cancel()
			}
		})
	}
	running.Wait()
	return results, errors.Join(errs...)
}
