package lanternfeed

import (
	"context"
	"slices"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// StageSplitter is a [Placer] that can split each stage in its own way.
type StageSplitter interface {
	Placer
	SplitStage(ctx context.Context, stage Stage, maxParts int, run PartFunc) ([]ranking.Ranking, error)
}

// SplitsByStage reports whether a plan with these stages gathers its candidates before it reads their features.
// Otherwise each of its parts would call every shard, or make its own reads of the store.
func (b Backends) SplitsByStage(stages []Stage) bool {
	return (b.fansOutToGates() || b.FeatureHosts == Store) && len(stages) > 2 && slices.Equal(stages[:2], []Stage{Upstream, Feature})
}

// byStage runs such a plan, and returns the parts of its last stage.
func (w *Work) byStage(ctx context.Context, plan ranking.Plan, placer StageSplitter) ([]ranking.Ranking, error) {
	stages, most := w.frontend.stages[plan], w.frontend.cfg.MaxParts
	fetched := make([]list, max(most, 1))
	if _, err := placer.SplitStage(ctx, Upstream, most, func(ctx context.Context, part, parts int) (ranking.Ranking, error) {
		return w.part(ctx, plan, placer, stages[:1], &fetched[part], part, parts)
	}); err != nil {
		return nil, err
	}
	var all list
	for _, l := range fetched {
		all.candidates = append(all.candidates, l.candidates...)
	}
	if _, err := w.part(ctx, plan, placer, stages[1:2], &all, 0, 1); err != nil {
		return nil, err
	}
	return placer.SplitStage(ctx, stages[len(stages)-1], most, func(ctx context.Context, part, parts int) (ranking.Ranking, error) {
		var cut list
		cut.add(all, ranking.Span{To: all.candidates.Len()}.Part(part, parts))
		return w.part(ctx, plan, placer, stages[2:], &cut, part, parts)
	})
}
