package peers

import (
	"context"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// usual is the design that most services start with: call the heavy model
// instead of the light one, and if that fails, retry the request on baseline.
// While the replicas are up they carry part of the reserved hosts' load. When
// they go, that load comes back at once, with the retries on top.
type usual struct {
	Setting
	hosts *hosts
}

func replaceAndRetry(s Setting, env node.Env) (lanternfeed.Strategy, error) {
	hosts, err := dialAll(env)
	return usual{s, hosts}, err
}

func (u usual) Serve(ctx context.Context, w *lanternfeed.Work) (reply lanternfeed.Reply, err error) {
	if plan, _ := u.pick(&w.Request); plan == ranking.Heavy {
		reply.Attempted, reply.Reason = plan, "retried"
		if reply.Ranking, err = u.heavy(ctx, w); err == nil {
			reply.Served, reply.Reason = plan, "enhanced"
			return reply, nil
		}
	}
	reply.Ranking, err = w.Baseline(ctx)
	return reply, err
}

func (u usual) heavy(ctx context.Context, w *lanternfeed.Work) (ranking.Ranking, error) {
	ctx, cancel := context.WithDeadline(ctx, w.Request.Start.Add(u.limit(&w.Request)))
	defer cancel()
	if err := w.Fetch(ctx); err != nil {
		return ranking.Ranking{}, err
	}
	return w.Plan(ctx, ranking.Heavy, direct{u.hosts, w.Request.Shard, u.Parts})
}
