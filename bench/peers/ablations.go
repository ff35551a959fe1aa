package peers

import (
	"context"
	"math/rand/v2"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// The ablations keep Ebb's request path, placement and gates. The control plane
// still lists the gates and leases them, but decides nothing for a client: there
// are no prices, learned costs or chances, measured values, or moving cutoff.

// fixedCoverage attempts each plan on a fixed random share of requests, all worth the same.
func fixedCoverage(s Setting, env node.Env) (lanternfeed.Strategy, error) {
	return ablate(s, env, func(r *lanternfeed.Request) ebb.Hint {
		plan := ranking.Baseline
		if u := rand.Float64(); u < s.Deep {
			plan = ranking.Deep
		} else if u < s.Deep+s.Heavy {
			plan = ranking.Heavy
		}
		return ebb.Hint{Plan: plan.String(), Value: r.Size}
	})
}

// noController attempts each plan on a fixed share of the best hints, and lets the gates' auction use them.
func noController(s Setting, env node.Env) (lanternfeed.Strategy, error) {
	return ablate(s, env, func(r *lanternfeed.Request) ebb.Hint {
		plan, _ := s.pick(r)
		return ebb.Hint{Plan: plan.String(), Value: r.Hints[plan]}
	})
}

type ablation struct {
	pick func(*lanternfeed.Request) ebb.Hint
	ebb  lanternfeed.Strategy
}

// Serve leaves the request with one positive hint, for the plan that it is to attempt.
func (a ablation) Serve(ctx context.Context, w *lanternfeed.Work) (lanternfeed.Reply, error) {
	picked := a.pick(&w.Request)
	clear(w.Request.Hints[:])
	if plan, _ := ranking.ParsePlan(picked.Plan); plan != ranking.Baseline {
		w.Request.Hints[plan] = picked.Value
	}
	return a.ebb.Serve(ctx, w)
}

func ablate(s Setting, env node.Env, pick func(*lanternfeed.Request) ebb.Hint) (lanternfeed.Strategy, error) {
	plans := declaredPlans(node.Costs(env.Fleet.Scenario))
	env.Ebb.Script.Decide = func(in *choose.Input) choose.Decision {
		for _, h := range in.Hints {
			if h.Value > 0 {
				cutoff := s.limit(&lanternfeed.Request{Deadline: in.Deadline})
				return choose.Decision{Plan: plans[h.Plan], About: h.Plan, Reason: choose.Chosen, Value: h.Value, Cutoff: cutoff}
			}
		}
		return choose.Decision{Reason: choose.LowValue}
	}
	client, err := ebb.New(env.Ebb)
	return ablation{pick, lanternfeed.WithEbb(client)}, err
}

// declaredPlans describes the plans as a team would by hand, with reserved hosts half busy.
func declaredPlans(costs lanternfeed.Costs) map[string]*choose.Plan {
	plans := map[string]*choose.Plan{}
	for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
		p := &choose.Plan{Name: plan.String()}
		for _, stage := range costs.Stages(plan) {
			st := choose.Stage{Name: stage.String(), Pool: stage.Pool(), Cost: costs[plan][stage], Busy: 0.5, Sharded: stage == lanternfeed.Feature}
			switch stage {
			case lanternfeed.Upstream:
				st.Draws = []choose.Draw{{Cap: lanternfeed.CandidatesCap, PerSize: lanternfeed.ExtraCandidates}}
			case lanternfeed.Light:
				st.Or, st.OrPrice = lanternfeed.ReplicaPool, 1
			case lanternfeed.Heavy:
				st.Busy = 0
			}
			p.Stages = append(p.Stages, st)
		}
		plans[p.Name] = p
	}
	return plans
}
