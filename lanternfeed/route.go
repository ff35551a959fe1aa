package lanternfeed

import (
	"context"
	"errors"
	"fmt"
	"iter"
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

// NthHost returns which of n hosts a request goes to on the given try, when its
// first try is first. Later tries cover all the others, beginning at a random one
// so that no neighbour inherits a dead host's load. Nothing else counts, so two
// runs of one trace load the hosts alike.
func NthHost(request uint64, first, try, n int) int {
	if try == 0 || n == 1 {
		return first
	}
	others := uint64(n - 1)
	return (first + 1 + int((ranking.Mix(request)%others+uint64(try-1))%others)) % n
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

// inOrder ranges over the hosts in the order in which a request tries them.
func (p pool) inOrder(request uint64, first int) iter.Seq[*remote] {
	return func(yield func(*remote) bool) {
		for try := 0; try < len(p) && yield(p[NthHost(request, first, try, len(p))]); try++ {
		}
	}
}

// offer offers a call to one host after another until one gives a whole answer.
func offer(ctx context.Context, r *Request, send func(pb.FeedServiceClient) error, hosts iter.Seq[*remote]) error {
	sent, err := 0, errNoHost
	for host := range hosts {
		if host.down.Load() {
			continue
		}
		stub := host.stub
		if r.OnCall != nil {
			stub = timedHost{stub, host.addr, r.OnCall}
		}
		sent++
		if err = send(stub); err == nil {
			return nil
		}
		if err = fmt.Errorf("%s: %w", host.addr, err); ctx.Err() != nil || sent == MaxTries {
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
	for _, host := range f.remotes() {
		if host.addr == addr {
			host.down.Store(down)
		}
	}
}

// route runs a stage of baseline on a serving host.
func (f *Frontend) route(ctx context.Context, r *Request, stage Stage, send func(pb.FeedServiceClient) error) error {
	if err := offer(ctx, r, send, f.serving.inOrder(r.ID, f.pickServing(ctx, r, stage))); err != nil {
		return fmt.Errorf("%s: %w", stage, err)
	}
	return nil
}

func (f *Frontend) pickServing(ctx context.Context, r *Request, stage Stage) int {
	n, seed := len(f.serving), ranking.Mix(r.ID)+uint64(stage)
	first := r.firstHost(stage, 0, n)
	if !f.cfg.LeastLoaded || n == 1 {
		return first
	}
	return f.serving.lessLoaded(ctx, first, NthHost(^seed, first, 1, n))
}

func (r *Request) firstHost(stage Stage, shard, hosts int) int {
	if r.FirstHost != nil {
		return r.FirstHost(stage, shard)
	}
	return int(ranking.Mix(ranking.Mix(r.ID)+uint64(stage)+uint64(shard)<<8) % uint64(hosts))
}
