package peers

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// caller is one client's way to the hosts.
type caller struct {
	Setting
	*knowledge
	costs             lanternfeed.Costs
	serving, replicas pool
	// features is by shard.
	features []pool
}

func newCaller(s Setting, env node.Env) (*caller, error) {
	c := &caller{Setting: s, knowledge: knowledgeOf(s, env), costs: feed.Costs(env.Fleet.Scenario)}
	var errs [3]error
	c.serving, errs[0] = dial(env.Wire, env.Serving)
	for _, addrs := range env.Features {
		shard, err := dial(env.Wire, addrs)
		c.features, errs[1] = append(c.features, shard), errors.Join(errs[1], err)
	}
	if s.Name == Gateway {
		c.replicas, errs[2] = dial(lanternfeed.Wire{Transport: env.Wire.Transport}, env.Gateways)
	} else {
		c.replicas, errs[2] = dial(env.Wire, env.Replicas)
	}
	return c, errors.Join(errs[:]...)
}

// run computes the chosen plan by the deadline, or fails.
func (c *caller) run(ctx context.Context, w *lanternfeed.Work, chosen choice, deadline time.Time) (ranking.Ranking, error) {
	return w.Plan(ctx, chosen.plan, &direct{caller: c, choice: chosen, request: &w.Request, deadline: deadline})
}

// direct places one request's calls.
type direct struct {
	*caller
	choice
	request  *lanternfeed.Request
	deadline time.Time
	parts    int
}

func (d *direct) Split(ctx context.Context, most int, run lanternfeed.PartFunc) ([]ranking.Ranking, error) {
	cpuMs, partMs := 1e3*d.request.Size*(d.use[replicaCPU]+d.use[shardCPU]+d.use[servingCPU]), d.PartMs
	if d.plan.IsDeep() {
		partMs = d.DeepPartMs
	}
	if d.use[replicaCPU] > 0 { // Each part pays for its share of a batch.
		partMs += d.batch.Fixed.Seconds() * 1e3
	}
	d.parts = int(min(float64(most), max(1, math.Ceil(cpuMs/partMs))))
	results := make([]ranking.Ranking, d.parts)
	running, ctx := errgroup.WithContext(ctx)
	for i := range d.parts {
		running.Go(func() (err error) {
			results[i], err = run(ctx, i, d.parts)
			return err
		})
	}
	return results, running.Wait()
}

// cost is how long one call of a stage takes once it has started. In a batch, that includes the other calls.
func (d *direct) cost(stage lanternfeed.Stage) time.Duration {
	usual := float64(d.costs[d.plan][stage]) / float64(d.parts)
	own := time.Duration(usual * d.request.Size)
	if d.uses(stage) != replicaCPU {
		return own
	}
	return own + d.batch.Fixed + time.Duration(usual*(d.perBatch-1))
}

type shardKey struct{}

func (*direct) FanOut(ctx context.Context, shards int, call lanternfeed.PieceFunc) error {
	return lanternfeed.AtOnce(ctx, shards, func(ctx context.Context, shard int) error {
		return call(context.WithValue(ctx, shardKey{}, shard), shard)
	})
}

// deadlineOf leaves time for the later stages.
func (d *direct) deadlineOf(stage lanternfeed.Stage) time.Time {
	deadline, stages := d.deadline, d.costs.Stages(d.plan)
	for _, later := range stages[slices.Index(stages, stage)+1:] {
		deadline = deadline.Add(-d.cost(later) - milliseconds(d.HopMs))
	}
	return deadline
}

func (d *direct) Conn(ctx context.Context, stage lanternfeed.Stage) grpc.ClientConnInterface {
	uses := d.uses(stage)
	c := call{deadline: d.deadlineOf(stage), sheddable: sheddable{d.value / (d.use[uses]*d.request.Size + 1e-6), d.cost(stage)}}
	switch uses {
	case shardCPU:
		shard, fansOut := ctx.Value(shardKey{}).(int)
		if fansOut {
			c.cost /= time.Duration(len(d.features))
		} else {
			shard = d.request.Shard
		}
		c.pool = d.features[shard]
	case replicaCPU:
		c.pool = d.replicas
	default:
		c.pool = d.serving
	}
	return c
}

// call is one call of a stage. If a host turns it away, it is offered to one more.
type call struct {
	grpc.ClientConnInterface // It has no streams.
	sheddable
	pool     pool
	deadline time.Time
}

func (c call) Invoke(ctx context.Context, method string, in, out any, _ ...grpc.CallOption) (err error) {
	ctx, cancel := context.WithDeadline(c.mark(ctx), c.deadline)
	defer cancel()
	err = errShed
	var last *host
	for range 2 {
		h := c.pool.leastBusy(func(h *host) bool { return h != last })
		if h == nil || ctx.Err() != nil || time.Until(c.deadline) < c.cost {
			break
		}
		h.begin(c.cost)
		err, last = h.Invoke(ctx, method, in, out), h
		if h.end(c.cost); err == nil {
			break
		}
	}
	return err
}
