package peers

import (
	"context"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// knowledge is shared by a process's clients. It stands in for what a team would
// work out from its metrics and push to them, since one client sees too few requests.
type knowledge struct {
	*chooser
	baseline tail
}

var known sync.Map // from Setting to *knowledge

func knowledgeOf(s Setting, env node.Env) *knowledge {
	k, _ := known.LoadOrStore(s, &knowledge{chooser: newChooser(s, env.Fleet)})
	return k.(*knowledge)
}

// A limiter admits one plan's attempts in one client. merit is from 0 to 1. done is told
// whether the attempt finished in time.
type limiter func(ctx context.Context, merit float64) (done func(inTime bool), ok bool)

// guarded gives a peer the safest request path that there is without Ebb's
// gates: baseline always runs, and the extra calls run beside it under a timeout.
type guarded struct {
	*caller
	limiters [ranking.NumPlans]limiter
}

func guardedBy(newLimiter func() (limiter, error)) func(Setting, node.Env) (lanternfeed.Strategy, error) {
	return func(s Setting, env node.Env) (_ lanternfeed.Strategy, err error) {
		g := new(guarded)
		for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
			if g.limiters[plan], err = newLimiter(); err != nil {
				return nil, err
			}
		}
		g.caller, err = newCaller(s, env)
		return g, err
	}
}

type outcome struct {
	attempted, inTime bool
	ranking           ranking.Ranking
}

func (g *guarded) Serve(ctx context.Context, w *lanternfeed.Work) (reply lanternfeed.Reply, err error) {
	chosen, limit := g.choose(&w.Request), usable(&w.Request, g.baseline.times(g.Wait))
	ctx, cancel := context.WithCancel(ctx) // It ends a plan that waits for a baseline that has failed.
	defer cancel()
	extra := make(chan outcome, 1)
	if chosen.plan == ranking.Baseline || limit <= 0 {
		extra <- outcome{}
	} else {
		go func() { extra <- g.attempt(ctx, w, chosen, w.Request.Start.Add(limit)) }()
	}
	if reply.Ranking, err = w.Baseline(ctx); err != nil {
		return reply, err
	}
	g.baseline.add(w.BaselineTook)
	if o := <-extra; o.inTime {
		reply.Ranking, reply.Attempted, reply.Served, reply.Reason = o.ranking, chosen.plan, chosen.plan, "enhanced"
	} else if o.attempted {
		reply.Attempted, reply.Reason = chosen.plan, "late"
	}
	return reply, nil
}

func (g *guarded) attempt(ctx context.Context, w *lanternfeed.Work, chosen choice, deadline time.Time) outcome {
	waiting, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	done, ok := g.limiters[chosen.plan](waiting, chosen.merit)
	if !ok {
		return outcome{}
	}
	// Each call has its own deadline. Beyond that a plan waits only for baseline, as the reply must anyway.
	r, err := g.run(ctx, w, chosen, deadline)
	inTime := err == nil && time.Since(w.Request.Start) < usable(&w.Request, time.Minute)
	done(inTime)
	g.learn(chosen, inTime)
	return outcome{true, inTime, r}
}

// usable shortens a wait to the time for which an extra result is of use.
func usable(r *lanternfeed.Request, wait time.Duration) time.Duration {
	if r.Deadline > 0 {
		return min(wait, r.Deadline-time.Millisecond)
	}
	return wait
}
