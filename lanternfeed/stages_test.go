package lanternfeed

import (
	"context"
	"maps"
	"testing"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// staged splits the upstream stage in two, and the last in three.
type staged struct{ *direct }

func (s staged) Serve(ctx context.Context, w *Work) (Reply, error) {
	if _, err := w.Baseline(ctx); err != nil {
		return Reply{}, err
	}
	whole, err := w.Plan(ctx, s.plan, s)
	return Reply{Ranking: whole, Served: s.plan}, err
}

func (staged) SplitStage(ctx context.Context, stage Stage, most int, run PartFunc) ([]ranking.Ranking, error) {
	if stage == Upstream {
		return (&direct{parts: 2}).Split(ctx, most, run)
	}
	return (&direct{parts: 3}).Split(ctx, most, run)
}

func TestAPlanThatIsSplitByStageIsExactAndCallsEachShardOnce(t *testing.T) {
	strategy := staged{&direct{}}
	f := startShardedFleet(t, HostConfig{}, FrontendConfig{Costs: cheapCosts(), Backends: Backends{FanOut: true}, Strategy: strategy}, 2)
	conn, err := Wire{}.Dial(f.spare.Addr())
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	strategy.conn = conn
	for plan, last := range map[ranking.Plan]Stage{ranking.Deep: Light, ranking.DeepHeavy: Heavy} {
		strategy.plan, f.extra = plan, nil
		reply, calls := f.mustRank(t, 5, plan), map[Stage]int{}
		for _, w := range f.extra {
			calls[w.Stage]++
		}
		if want := (map[Stage]int{Upstream: 2, Feature: 2, last: 3}); !maps.Equal(calls, want) || reply.Parts != 3 {
			t.Errorf("%v: %d parts arrived from the calls %v, want 3 from %v", plan, reply.Parts, calls, want)
		}
	}
}
