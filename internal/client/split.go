package client

import (
	"context"
	"errors"
	"sync"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/stack"
)

// Split runs each part in a scope of its own, with an equal share of the whole.
func Split[P any](ctx context.Context, most int, part func(ctx context.Context, part, parts int) (P, error)) ([]P, error) {
	whole := scopeOf(ctx)
	if whole == nil {
		return nil, extra.Refuse(ctx, errOutsidePlan)
	}
	return split(ctx, whole, whole.attempt.place.Parts(mono.Now(), most), most, part)
}

// SplitStage is Split, with as many parts as suit one stage.
func SplitStage[P any](ctx context.Context, name string, most int, part func(ctx context.Context, part, parts int) (P, error)) ([]P, error) {
	whole := scopeOf(ctx)
	if whole == nil {
		return nil, extra.Refuse(ctx, errOutsidePlan)
	}
	if whole.attempt.client.script.Stub != nil {
		return Split(ctx, most, part)
	}
	stage, err := whole.stageNamed(name)
	if err != nil {
		return nil, extra.Refuse(ctx, err)
	}
	return split(ctx, whole, whole.attempt.place.PartsOf(mono.Now(), stage, most), most, part)
}

func split[P any](ctx context.Context, whole *scope, parts, most int, part func(ctx context.Context, part, parts int) (P, error)) ([]P, error) {
	if whole.attempt.client.script.Stub != nil {
		parts = max(most, 1)
	}
	return inParts(ctx, whole, parts, false, func(ctx context.Context, i int) (P, error) { return part(ctx, i, parts) })
}

// FanOut runs a part for each of the request's shards.
func FanOut[P any](ctx context.Context, part func(ctx context.Context, shard string) (P, error)) ([]P, error) {
	whole := scopeOf(ctx)
	if whole == nil {
		return nil, extra.Refuse(ctx, errOutsidePlan)
	}
	shards := whole.attempt.place.Shards
	if len(shards) == 0 {
		return nil, extra.Refuse(ctx, errors.New("ebb: FanOut needs Request.Shards, and a stage with fan_out: all on a sharded pool"))
	}
	return inParts(ctx, whole, len(shards), true, func(ctx context.Context, i int) (P, error) { return part(ctx, shards[i]) })
}

func inParts[P any](ctx context.Context, whole *scope, parts int, byShard bool, part func(context.Context, int) (P, error)) ([]P, error) {
	results, errs := make([]P, parts), make([]error, parts)
	runPart := func(i int) {
		s := &scope{attempt: whole.attempt, share: whole.share / float64(parts), onShard: whole.onShard, shard: whole.shard}
		if byShard {
			s.onShard, s.shard = true, uint32(i)
		}
		errs[i] = s.run(ctx, func(ctx context.Context) (err error) {
			results[i], err = part(ctx, i)
			return err
		})
	}
	err := whole.call(ctx, func() error {
		var others sync.WaitGroup
		for i := 1; i < parts; i++ {
			others.Go(func() {
				stack.Grow()
				runPart(i)
			})
		}
		runPart(0)
		others.Wait()
		return errors.Join(errs...)
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}
