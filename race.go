package ebb

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
)

// race is a plan running against its cutoff.
type race[T any] struct {
	*attempt
	value T // valid once the attempt has ended as Enhanced
}

func startRace[T any](a *attempt, plan func(context.Context) (T, error)) *race[T] {
	r := &race[T]{attempt: a}
	go (&scope{attempt: a, share: 1}).run(a.ctx, func(ctx context.Context) (err error) {
		if r.value, err = plan(ctx); err == nil {
			a.succeed()
		}
		return err
	})
	return r
}

// await holds a finished baseline for as long as the decision allows, and
// returns how the plan ended.
func (r *race[T]) await(d *choose.Decision, baselineErr error) choose.Reason {
	switch {
	case baselineErr != nil:
		return choose.Failed
	case d.MaxWait > 0:
		limit := time.NewTimer(d.MaxWait)
		defer limit.Stop()
		select {
		case <-r.ctx.Done():
		case <-limit.C:
		}
	default:
		<-r.ctx.Done()
	}
	ending := r.end()
	if ending == choose.Enhanced && d.Dark {
		return choose.Dark
	}
	return ending
}
