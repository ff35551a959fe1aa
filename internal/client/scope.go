package client

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
)

var errOutsidePlan = errors.New("ebb: called outside a plan")

// scope is a plan, or one part of it. It travels in the context.
type scope struct {
	attempt *attempt
	share   float64
	// Inside a fan-out, onShard is set, and shard is a place in the order's Shards.
	onShard bool
	shard   uint32
	last    atomic.Uint64 // the gate that answered last
	// blameless is set once a call has failed for want of room in a tier beyond its gate.
	blameless atomic.Bool
	fanout    extra.Fanout
}

func scopeOf(ctx context.Context) *scope {
	mark, _ := extra.From(ctx)
	s, _ := mark.Work.(*scope)
	return s
}

// run calls f in the scope.
func (s *scope) run(ctx context.Context, f func(context.Context) error) error {
	o := &s.attempt.place.Order
	ctx = extra.With(ctx, extra.Mark{Plan: o.Plan.Name, Zone: o.Zone, Priority: o.Priority(), Units: o.Size * s.share, FinishBy: o.Cutoff, Work: s, Shared: s.attempt.shared, Tether: &s.attempt.tether, Served: s.attempt.served()})
	return s.guard(func() error {
		if err := f(ctx); err != nil {
			return err
		}
		return s.moveOn(0)
	})
}

// guard calls f. An error or a panic fails the whole plan.
func (s *scope) guard(f func() error) (err error) {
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
			s.attempt.fail(err, s.last.Swap(0))
		}
	}()
	return f()
}

// Track implements extra.Work, for calls that do not go to a Stage. Work that was detached may make those after the plan's end.
func (s *scope) Track(ctx context.Context, f func() error) error {
	return s.track(ctx, ctx.Err() == nil, f)
}

// Fail implements extra.Work.
func (s *scope) Fail(err error) { s.attempt.fail(err, 0) }

// Spoil implements extra.Work.
func (s *scope) Spoil(why error) { s.attempt.spoil(why) }

// call runs a call to a Stage, or a split, which is of no use after the plan's end.
func (s *scope) call(ctx context.Context, f func() error) error { return s.track(ctx, false, f) }

// track runs something that the plan must not return without.
func (s *scope) track(ctx context.Context, mayOutlive bool, f func() error) error {
	if s.attempt.track(1); !mayOutlive {
		s.attempt.straggle()
	}
	return s.guard(func() error {
		s.last.Store(0)
		if err := s.moveOn(1); err != nil {
			return err
		}
		began := time.Now()
		if err := f(); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			s.last.Store(0)
			return status.FromContextError(err).Err()
		}
		cutoff, _ := s.attempt.ctx.Deadline()
		s.fanout.Ended(ctx, began, cutoff)
		s.attempt.track(-1)
		return nil
	})
}

// moveOn is Fanout.MoveOn. No gate is to blame for its error.
func (s *scope) moveOn(calls int) error {
	err := s.fanout.MoveOn(calls)
	if err != nil {
		s.last.Store(0)
	}
	return status.FromContextError(err).Err()
}

// Waiting notes that the plan whose context this is, if any, waits for baseline.
func Waiting(ctx context.Context) {
	if plan := scopeOf(ctx); plan != nil {
		_ = plan.moveOn(0) // It fails again when the plan returns.
	}
}
