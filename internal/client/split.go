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
	a := whole.attempt
	parts := a.place.Parts(mono.Now(), most)
	if a.client.script.Stub != nil {
		parts = max(most, 1)
	}
	results, errs := make([]P, parts), make([]error, parts)
	runPart := func(i int) {
		errs[i] = (&scope{attempt: a, share: whole.share / float64(parts)}).run(ctx, func(ctx context.Context) (err error) {
			results[i], err = part(ctx, i, parts)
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
