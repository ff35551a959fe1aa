package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
)

// A Store is one that baseline and plans read through clients of their own. The client that a call is made on
// decides how it is treated, so nothing here has to know who waits for the answer.
type Store struct {
	Name     string
	borrowed error
}

// NewStore takes the words by which an error names the plans' client.
func NewStore(name, plansClient string) *Store {
	return &Store{name, fmt.Errorf("ebb: a plan called baseline's client of the store %q. Have it call %s, "+
		"or take baseline's answer from an ebb.Shared", name, plansClient)}
}

// OnBaselines makes a call on baseline's client: at once, one time, and whoever asks.
func (s *Store) OnBaselines(ctx context.Context, call func(context.Context) error) error {
	if _, isExtra := extra.From(ctx); isExtra {
		ctx, giveBack := s.Borrow(ctx)
		defer giveBack()
		return call(ctx)
	}
	return Read(ctx, s.Name, func() error { return call(ctx) })
}

// borrowedFor is how long past its plan's cutoff a call on baseline's client may last, if it has no limit of its own.
const borrowedFor = time.Second

// Borrow spoils the extra work that is about to call baseline's client, and returns the context for that call. Baseline
// may be waiting for the answer, or for what the work does with it. So the call does not end the work, and the work's
// end does not end the call. giveBack does, and may be called twice.
func (s *Store) Borrow(work context.Context) (_ context.Context, giveBack func()) {
	ended := extra.Borrow(work, s.borrowed)
	ctx, cancel := outliving(work)
	return ctx, sync.OnceFunc(func() {
		cancel()
		ended()
	})
}

// outliving returns a context that keeps the caller's own timeout and cancellation, but not those of its plan or job.
func outliving(work context.Context) (context.Context, context.CancelFunc) {
	deadline, limited := work.Deadline()
	m, _ := extra.From(work)
	plan := scopeOf(work)
	switch {
	case !limited || time.Until(deadline) > m.FinishBy.Sub(mono.Now())+borrowedFor: // It has been detached.
		return context.WithCancel(work)
	case plan == nil:
		return context.WithDeadline(context.WithoutCancel(work), deadline)
	}
	if cutoff, _ := plan.attempt.ctx.Deadline(); deadline.Equal(cutoff) {
		deadline = cutoff.Add(borrowedFor)
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(work), deadline)
	stop := context.AfterFunc(work, func() {
		if errors.Is(work.Err(), context.Canceled) && plan.attempt.over() == nil {
			cancel()
		}
	})
	return ctx, func() {
		stop()
		cancel()
	}
}

// OnPlans makes a call on the plans' client. It waits for its plan's turn, and is not made once the plan has ended, even if it was detached.
func (s *Store) OnPlans(ctx context.Context, call func() error) error {
	if _, isExtra := extra.From(ctx); !isExtra {
		return s.RefuseStray()
	}
	plan, stage, err := storeStage(ctx, s.Name)
	if err != nil {
		return extra.Refuse(ctx, err)
	}
	return plan.call(ctx, func() error {
		if err := plan.attempt.awaitTurn(ctx, stage, false); err != nil {
			return err
		}
		return plan.attempt.readInTurn(stage, timed(call))
	})
}

// lastStray is the error of the process's last call on a plans' client that had no plan's context.
var lastStray atomic.Pointer[error]

// RefuseStray returns the error for such a call, which would take no turn. Any plan in progress may
// have made it, and may ignore the error, so none of them is served.
func (s *Store) RefuseStray() error {
	err := fmt.Errorf("ebb: a call on the plans' client of the store %q lacked its plan's context, which fails every plan in progress", s.Name)
	lastStray.Store(&err)
	return err
}

// PlanHasEnded is false outside a plan.
func PlanHasEnded(ctx context.Context) bool {
	plan := scopeOf(ctx)
	return plan != nil && plan.attempt.over() != nil
}

// OwnTimeout is a read's deadline, or zero if that is only its plan's cutoff. A read that
// was sent is allowed to finish after its plan has ended, which keeps its connection usable.
func OwnTimeout(ctx context.Context) time.Time {
	own, _ := ctx.Deadline()
	if plan := scopeOf(ctx); plan != nil {
		// Nothing is sent under a timeout that has passed.
		if cutoff, _ := plan.attempt.ctx.Deadline(); own.Equal(cutoff) || time.Until(own) <= 0 {
			return time.Time{}
		}
	}
	return own
}
