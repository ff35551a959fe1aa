package peers

import (
	"context"
	"math/rand/v2"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// random is Ebb with no knowledge of value: each plan is offered for a fixed random
// share of requests, all worth the same for their size.
type random struct {
	heavy, deep float64
	ebb         lanternfeed.Strategy
}

func fixedCoverage(s Setting, env node.Env) (lanternfeed.Strategy, error) {
	costs, allowed := feed.Costs(env.Fleet.Scenario), allowance(s, env.Fleet)
	share := func(plan ranking.Plan) float64 {
		most := 1.0
		for res, use := range newOption(&costs, plan, false).use {
			if use > 0 {
				most = min(most, allowed[res]/use)
			}
		}
		return most
	}
	client, err := ebb.New(env.Ebb)
	return random{share(ranking.Heavy), share(ranking.Deep), lanternfeed.WithEbb(client)}, err
}

func (r random) Serve(ctx context.Context, w *lanternfeed.Work) (lanternfeed.Reply, error) {
	plan := ranking.Baseline
	if u := rand.Float64(); u < r.deep {
		plan = ranking.Deep
	} else if u < r.deep+r.heavy {
		plan = ranking.Heavy
	}
	offerOnly(&w.Request, plan, w.Request.Size)
	return r.ebb.Serve(ctx, w)
}

// offerOnly leaves the request with a positive hint for one plan, or for none if that is
// baseline. The others are just under zero, since all zero would mean no guess.
func offerOnly(r *lanternfeed.Request, plan ranking.Plan, value float64) {
	for other := ranking.Heavy; other < ranking.NumPlans; other++ {
		r.Hints[other] = -1e-6
	}
	r.Hints[plan] = value
}
