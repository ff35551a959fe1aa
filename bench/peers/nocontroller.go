package peers

import (
	"context"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// scripted keeps Ebb's request path, placement and gates, and takes the plan and the
// cutoff from what the peers know. The control plane still leases the gates, but decides
// nothing for a client. No configuration can do that, so this one entry needs Config.Script.
type scripted struct {
	*knowledge
	ebb lanternfeed.Strategy
}

func noController(s Setting, env node.Env) (lanternfeed.Strategy, error) {
	k, plans := knowledgeOf(s, env), declaredPlans(feed.Costs(env.Fleet.Scenario), feed.Backends(env.Fleet.Scenario))
	env.Ebb.Script.Decide = func(in *choose.Input) choose.Decision {
		cutoff := usable(&lanternfeed.Request{Deadline: in.Deadline}, k.baseline.times(s.Wait))
		for _, h := range in.Hints {
			if h.Value > 0 && cutoff > 0 {
				return choose.Decision{Plan: plans[h.Plan], About: h.Plan, Reason: choose.Chosen, Value: h.Value, Cutoff: cutoff}
			}
		}
		return choose.Decision{Reason: choose.LowValue}
	}
	client, err := ebb.New(env.Ebb)
	return scripted{k, lanternfeed.WithEbb(client)}, err
}

func (s scripted) Serve(ctx context.Context, w *lanternfeed.Work) (lanternfeed.Reply, error) {
	chosen := s.choose(&w.Request)
	offerOnly(&w.Request, chosen.plan, chosen.value)
	reply, err := s.ebb.Serve(ctx, w)
	if err == nil {
		s.baseline.add(w.BaselineTook)
	}
	if chosen.plan != ranking.Baseline {
		s.learn(chosen, reply.Served == chosen.plan)
	}
	return reply, err
}

// declaredPlans describes the plans as a team would by hand, with reserved hosts half busy.
func declaredPlans(costs lanternfeed.Costs, backends lanternfeed.Backends) map[string]*choose.Plan {
	plans := map[string]*choose.Plan{}
	for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
		p := &choose.Plan{Name: plan.String()}
		for _, stage := range costs.Stages(plan) {
			if stage == lanternfeed.Feature && backends.FeatureHosts == lanternfeed.HiddenStore {
				continue
			}
			st := choose.Stage{Name: stage.String(), Pool: stage.Pool(), Cost: costs[plan][stage], Busy: 0.5, Sharded: stage == lanternfeed.Feature}
			switch stage {
			case lanternfeed.Upstream:
				st.Draws = []choose.Draw{{Cap: lanternfeed.CandidatesCap, PerSize: lanternfeed.ExtraCandidates}}
			case lanternfeed.Feature:
				if backends.FeatureHosts == lanternfeed.Store {
					st = choose.Stage{Name: st.Name, Pool: st.Pool, Cost: st.Cost, Kind: choose.Store, SlowRead: st.Cost}
				} else if backends.FanOut {
					st.Kind = choose.AllShards
				}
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
