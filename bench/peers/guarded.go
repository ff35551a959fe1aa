package peers

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// A limiter admits one plan's attempts. merit is from 0 to 1. done is told
// whether the attempt finished in time.
type limiter func(ctx context.Context, merit float64) (done func(inTime bool), ok bool)

// guarded gives a peer the safest request path that there is without Ebb's
// gates: baseline always runs, and the extra calls run beside it under a timeout.
type guarded struct {
	Setting
	hosts    *hosts
	limiters [ranking.NumPlans]limiter
}

func guardedBy(newLimiter func() (limiter, error)) func(Setting, node.Env) (lanternfeed.Strategy, error) {
	return func(s Setting, env node.Env) (_ lanternfeed.Strategy, err error) {
		g := &guarded{Setting: s}
		for _, plan := range []ranking.Plan{ranking.Heavy, ranking.Deep} {
			if g.limiters[plan], err = newLimiter(); err != nil {
				return nil, err
			}
		}
		g.hosts, err = dialAll(env)
		return g, err
	}
}

type outcome struct {
	attempted, inTime bool
	ranking           ranking.Ranking
}

func (g *guarded) Serve(ctx context.Context, w *lanternfeed.Work) (reply lanternfeed.Reply, err error) {
	plan, merit := g.pick(&w.Request)
	extra := make(chan outcome, 1)
	if plan == ranking.Baseline {
		extra <- outcome{}
	} else {
		go func() { extra <- g.attempt(ctx, w, plan, merit) }()
	}
	if reply.Ranking, err = w.Baseline(ctx); err != nil {
		return reply, err
	}
	if o := <-extra; o.inTime {
		reply.Ranking, reply.Attempted, reply.Served, reply.Reason = o.ranking, plan, plan, "enhanced"
	} else if o.attempted {
		reply.Attempted, reply.Reason = plan, "late"
	}
	return reply, nil
}

func (g *guarded) attempt(ctx context.Context, w *lanternfeed.Work, plan ranking.Plan, merit float64) outcome {
	deadline := w.Request.Start.Add(g.limit(&w.Request))
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	done, ok := g.limiters[plan](ctx, merit)
	if !ok {
		return outcome{}
	}
	r, err := w.Plan(ctx, plan, direct{g.hosts, w.Request.Shard, g.Parts})
	inTime := err == nil && time.Now().Before(deadline)
	done(inTime)
	return outcome{true, inTime, r}
}

func (s Setting) limit(r *lanternfeed.Request) time.Duration {
	if r.Deadline > 0 {
		return min(s.timeout(), r.Deadline-2*time.Millisecond)
	}
	return s.timeout()
}
