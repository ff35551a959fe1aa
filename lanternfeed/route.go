package lanternfeed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "github.com/lanternfeed/ebb/lanternfeed/proto/lanternfeed/v1"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

const (
	// MaxTries is how many hosts a stage of baseline is offered to before it fails.
	MaxTries = 8
	// probeWait is how long least-loaded routing waits for hosts to state their load.
	probeWait = time.Millisecond
)

var errNoHost = errors.New("every host is down")

// PickHost returns which of n hosts a stage of a request goes to on the given try.
// It depends on nothing else, so two runs of one trace load the hosts alike.
// Weights, if not nil, are the hosts' relative shares. Later tries walk on from
// the first, beginning at a second random host so that no neighbour inherits a load.
func PickHost(request uint64, stage Stage, try, n int, weights []float64) int {
	hash := ranking.Mix(ranking.Mix(request) + uint64(stage))
	first := int(hash % uint64(n))
	if weights != nil {
		var total float64
		for _, w := range weights {
			total += w
		}
		at := unit(hash) * total
		for first = 0; first < n-1 && at >= weights[first]; first++ {
			at -= weights[first]
		}
	}
	return stepFrom(first, hash, try, n)
}

// PickShard is [PickHost] for the feature stage, whose first try is the request's own shard.
func PickShard(request uint64, shard, try, n int) int { return stepFrom(shard, request, try, n) }

func stepFrom(first int, seed uint64, try, n int) int {
	if try == 0 || n == 1 {
		return first
	}
	others := uint64(n - 1)
	return (first + 1 + int((ranking.Mix(seed)%others+uint64(try-1))%others)) % n
}

// remote is one host as a frontend sees it.
type remote struct {
	addr string
	conn Conn
	stub pb.FeedServiceClient
	down atomic.Bool
}

// pool is the hosts of one kind that a frontend knows.
type pool []*remote

// call offers a stage to one host after another until one gives a whole answer.
func (p pool) call(ctx context.Context, pick func(try int) int, send func(pb.FeedServiceClient) error) error {
	err := errNoHost
	for try, sent := 0, 0; try < len(p) && sent < MaxTries; try++ {
		host := p[pick(try)]
		if host.down.Load() {
			continue
		}
		sent++
		if err = send(host.stub); err == nil {
			return nil
		}
		if err = fmt.Errorf("%s: %w", host.addr, err); ctx.Err() != nil {
			break
		}
	}
	return err
}

// lessLoaded asks two hosts for their load and returns the one with less, or the first that is idle.
func (p pool) lessLoaded(ctx context.Context, a, b int) int {
	type answer struct {
		host  int
		calls uint32
		err   error
	}
	ctx, cancel := context.WithTimeout(ctx, probeWait)
	defer cancel()
	answers := make(chan answer, 2)
	for _, host := range [...]int{a, b} {
		go func() {
			load, err := p[host].stub.Load(ctx, &pb.LoadRequest{})
			answers <- answer{host, load.GetCalls(), err}
		}()
	}
	first := <-answers
	if first.err == nil && first.calls == 0 {
		return first.host
	}
	if second := <-answers; second.err == nil && (first.err != nil || second.calls < first.calls) {
		return second.host
	}
	return first.host
}

// SetDown stops or resumes sending baseline to the host at addr, as a load
// balancer does round a restart. Without it, a host that refuses costs one round trip.
func (f *Frontend) SetDown(addr string, down bool) {
	for _, host := range slices.Concat(f.serving, f.features) {
		if host.addr == addr {
			host.down.Store(down)
		}
	}
}

// SetWeights gives the serving hosts, in the configured order, unequal shares of
// baseline. Nil makes them equal again. The caller must not change the slice afterwards.
func (f *Frontend) SetWeights(weights []float64) { f.weights.Store(&weights) }

// route runs one stage of baseline.
func (f *Frontend) route(ctx context.Context, r *Request, stage Stage, send func(pb.FeedServiceClient) error) error {
	hosts, weights := f.serving, *f.weights.Load()
	pick := func(try int) int { return PickHost(r.ID, stage, try, len(hosts), weights) }
	if stage == Feature {
		hosts = f.features
		pick = func(try int) int { return PickShard(r.ID, r.Shard, try, len(hosts)) }
	} else if f.cfg.LeastLoaded && len(hosts) > 1 {
		if a := pick(0); hosts.lessLoaded(ctx, a, pick(1)) != a {
			random := pick
			pick = func(try int) int { return random(swapFirstTwo(try)) }
		}
	}
	if err := hosts.call(ctx, pick, send); err != nil {
		return fmt.Errorf("%s: %w", stage, err)
	}
	return nil
}

func swapFirstTwo(try int) int {
	if try < 2 {
		return 1 - try
	}
	return try
}
