package peers

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// usual is the design that most services start with: call the heavy model
// instead of the light one, and if that fails, retry the request on baseline.
// While the replicas are up they carry part of the reserved hosts' load. When
// they go, that load comes back at once, with the retries on top.
type usual struct{ *caller }

func replaceAndRetry(s Setting, env node.Env) (lanternfeed.Strategy, error) {
	c, err := newCaller(s, env)
	return usual{c}, err
}

func (u usual) Serve(ctx context.Context, w *lanternfeed.Work) (reply lanternfeed.Reply, err error) {
	if chosen := u.choose(&w.Request); chosen.plan == ranking.Heavy {
		reply.Attempted, reply.Reason = chosen.plan, "retried"
		if reply.Ranking, err = u.heavy(ctx, w, chosen); err == nil {
			reply.Served, reply.Reason = chosen.plan, "enhanced"
			return reply, nil
		}
	}
	reply.Ranking, err = w.Baseline(ctx)
	return reply, err
}

// heavy waits for as long as a result is of use.
func (u usual) heavy(ctx context.Context, w *lanternfeed.Work, chosen choice) (ranking.Ranking, error) {
	deadline := w.Request.Start.Add(usable(&w.Request, time.Minute))
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	if err := w.Fetch(ctx); err != nil {
		return ranking.Ranking{}, err
	}
	return u.run(ctx, w, chosen, deadline)
}
