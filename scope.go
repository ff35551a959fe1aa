package ebb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/failure"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/stack"
)

var errOutsidePlan = errors.New("ebb: called outside a plan")

// scope is a plan, or one part of it. It travels in the context.
type scope struct {
	attempt *attempt
	share   float64
	last    atomic.Uint64 // the gate that answered last
}

type scopeKey struct{}

func scopeOf(ctx context.Context) *scope {
	s, _ := ctx.Value(scopeKey{}).(*scope)
	return s
}

// run calls f in the scope. An error or a panic fails the whole plan.
func (s *scope) run(ctx context.Context, f func(context.Context) error) (err error) {
	err = failure.ErrPanicked
	defer func() {
		if p := recover(); p != nil {
			err = fmt.Errorf("%w: %v", failure.ErrPanicked, p)
			c, plan := s.attempt.client, s.attempt.place.Plan.Name
			if n := c.panics.Add(mono.Now(), plan, failure.Panic); n > 0 {
				// It is written once the plan has failed, so that a slow log holds no reply.
				defer c.log.Error("ebb: a plan panicked", "plan", plan, "panic", p, "times", n, "stack", string(debug.Stack()))
			}
		}
		if err != nil {
			s.fail(err)
		}
	}()
	return f(context.WithValue(ctx, scopeKey{}, s))
}

func (s *scope) fail(err error) { s.attempt.fail(err, s.last.Swap(0)) }

// closeCall is how long before its own deadline a call must end. A plan that is watching
// the same deadline might not see a later answer, and go on without it.
const closeCall = time.Millisecond

// track runs a call or a split, which the plan must not return without.
func (s *scope) track(ctx context.Context, f func() error) error {
	a := s.attempt
	a.track(1)
	err := f()
	own, _ := ctx.Deadline()
	if cutoff, _ := a.ctx.Deadline(); err == nil && (ctx.Err() != nil || !own.IsZero() && own.Before(cutoff) && time.Until(own) < closeCall) {
		s.last.Store(0)
		err = status.FromContextError(cmp.Or(ctx.Err(), context.DeadlineExceeded)).Err()
	}
	if err != nil {
		s.fail(err)
		return err
	}
	a.track(-1)
	return nil
}

// Split runs a plan's work as parts at once, and returns their results in order.
// Ebb picks the number of parts, from 1 to most, to fit the time left. A call to
// a Stage from a part counts as that part's share of the stage. If any part
// fails, so does the plan.
func Split[P any](ctx context.Context, most int, part func(ctx context.Context, part, parts int) (P, error)) ([]P, error) {
	whole := scopeOf(ctx)
	if whole == nil {
		return nil, errOutsidePlan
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
	err := whole.track(ctx, func() error {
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
