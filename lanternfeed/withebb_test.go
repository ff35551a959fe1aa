package lanternfeed

import (
	"strings"
	"testing"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/ebbtest"
	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

func TestEbbConfigListsTheStagesThatAreCalled(t *testing.T) {
	for name, costs := range map[string]Costs{"default": DefaultCosts(), "free": {}} {
		cfg, err := config.Parse(EbbConfig(costs, 1.125e6))
		if err != nil {
			t.Fatalf("%s costs: %v", name, err)
		}
		if cfg.Caps[0].PerSecond != 1.125e6 {
			t.Errorf("the cap is %+v", cfg.Caps)
		}
		for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
			got, _ := cfg.Plan(plan.String())
			for i, stage := range costs.Stages(plan) {
				s := got.Stages[i]
				if s.Name != stage.String() || s.Cost < costs[plan][stage] || (len(s.Draws) > 0) != (stage == Upstream) {
					t.Errorf("%s costs: stage %d of %v is %+v", name, i, plan, s)
				}
			}
		}
	}
}

func TestWithEbbLabelsEachEnding(t *testing.T) {
	f := startFleet(t, HostConfig{Gate: &gate.Config{Pool: ServingPool}}, FrontendConfig{Costs: cheapCosts()})
	conn, err := Wire{}.Dial(f.spare.Addr())
	must(t, err)
	defer conn.Close()
	for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
		for _, tc := range []struct {
			client            *ebb.Client
			attempted, served ranking.Plan
		}{
			{ebbtest.Baseline(t), ranking.Baseline, ranking.Baseline},
			{ebbtest.Enhanced(t, plan.String(), conn), plan, plan},
			{ebbtest.Dark(t, plan.String(), conn), plan, ranking.Baseline},
			{ebbtest.Refused(t, plan.String()), plan, ranking.Baseline},
			{ebbtest.Late(t, plan.String()), plan, ranking.Baseline},
		} {
			f.cfg.Strategy = WithEbb(tc.client)
			if reply := f.mustRank(t, 3, tc.served); reply.Attempted != tc.attempted || reply.Reason == "" {
				t.Errorf("got %+v, want an attempt of %v", reply, tc.attempted)
			}
		}
	}
	if calls := f.features[1].Gate().Stats().BaselineCalls; calls != 15 {
		t.Errorf("the shard's gate counted %d baseline calls, want 15", calls)
	}
}

func TestEbbConfigDeclaresTheBackends(t *testing.T) {
	for backends, want := range map[Backends]string{
		{FanOut: true}:                        "{name: feature, pool: features, cost: 4.800ms, fan_out: all}",
		{FeatureHosts: Store, FanOut: true}:   "{name: feature, pool: features, cost: 1.200ms}",
		{FeatureHosts: HiddenStore}:           `"another: service": {}`,
		{Batch: Batch{Max: 4, Fixed: 5 * ms}}: "{name: heavy, pool: ranker, cost: 17.800ms}",
	} {
		text := string(backends.EbbConfig(DefaultCosts(), 4, 1e6, "another: service"))
		if _, err := config.Parse([]byte(text)); err != nil || !strings.Contains(text, want) || strings.Contains(text, FeaturePool) == (backends.FeatureHosts == HiddenStore) {
			t.Errorf("%+v: %v\n%s", backends, err, text)
		}
	}
}
