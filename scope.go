package ebb

import (
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/lanewire"
	"github.com/lanternfeed/ebb/internal/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var (
	errOutsidePlan = errors.New("ebb: called outside a plan")
	errPanicked    = errors.New("ebb: the plan panicked")
)

// scope is a plan, or one part of it. It travels in the context.
type scope struct {
	attempt *attempt
	share   float64
	last    atomic.Pointer[gateLane] // the gate that answered last
}

type scopeKey struct{}

func scopeOf(ctx context.Context) *scope {
	s, _ := ctx.Value(scopeKey{}).(*scope)
	return s
}

// run calls f in the scope. An error or a panic fails the whole plan.
func (s *scope) run(ctx context.Context, f func(context.Context) error) (err error) {
	err = errPanicked
	defer func() {
		if p := recover(); p != nil {
			s.attempt.client.log.Error("ebb: a plan panicked", "plan", s.attempt.place.Plan.Name, "panic", p, "stack", string(debug.Stack()))
		}
		if err != nil {
			s.fail()
		}
	}()
	return f(context.WithValue(ctx, scopeKey{}, s))
}

// fail fails the plan, and complains to the gate whose answer came just before.
// Only the plan can tell a wrong answer, and only the gate hears from enough
// clients to tell bad luck from a bad host.
func (s *scope) fail() {
	if gate := s.last.Swap(nil); gate != nil && s.attempt.ctx.Err() == nil {
		_ = gate.send(lanewire.Blame, &pb.LaneSignal{})
	}
	s.attempt.fail()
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
	var others sync.WaitGroup
	for i := 1; i < parts; i++ {
		others.Go(func() { runPart(i) })
	}
	runPart(0)
	others.Wait()
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	return results, nil
}
