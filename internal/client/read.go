package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Read makes one read of a store. ebb.Read documents it.
func Read(ctx context.Context, store string, read func() error) error {
	return TimedRead(ctx, store, func() (time.Duration, error) {
		began := mono.Now()
		err := read()
		return mono.Now().Sub(began), err
	})
}

// TimedRead is Read for a read that says how long it took, as one in another process does.
func TimedRead(ctx context.Context, store string, read func() (time.Duration, error)) error {
	untimed := func() error {
		_, err := read()
		return err
	}
	mark, isExtra := extra.From(ctx)
	s, _ := mark.Work.(*scope)
	switch {
	case !isExtra:
		if w, ok := ctx.Value(readWatchKey{}).(*readWatch); ok {
			return w.read(ctx, store, read)
		}
		return untimed()
	case s == nil:
		return extra.Trespass(ctx, fmt.Errorf("ebb: a gate's extra work read the store %q, which only a plan's own code may do", store), untimed)
	case s.attempt.client.script.Stub != nil:
		return s.trackRead(ctx, func() error { return nil }, untimed, untimed)
	}
	a, plan := s.attempt, s.attempt.place.Plan
	stage := stageOn(plan, store)
	if stage < 0 {
		return extra.Trespass(ctx, fmt.Errorf("ebb: plan %q has no stage on a store %q in the configuration", plan.Name, store), untimed)
	}
	return s.trackRead(ctx, func() error { return a.awaitTurn(ctx, stage) }, untimed, func() error {
		took, err := read()
		// A read that the plan's end cut short says nothing of the store, unless it was slow already.
		if cutShort := err != nil && a.over() != nil; !cutShort || took > plan.Stages[stage].SlowRead {
			a.step(func(now mono.Time) { a.sendLocked(a.place.EndRead(now, stage, max(took, 1), err != nil)) })
		}
		return err
	})
}

// ReadFailed is for a read that is about to end its own plan. Called from within Read, it tells the dispatcher that the store has failed.
func ReadFailed(ctx context.Context, store string) {
	if s := scopeOf(ctx); s != nil {
		a := s.attempt
		a.step(func(mono.Time) { a.sendLocked(a.place.FailRead(stageOn(a.place.Plan, store))) })
	}
}

// stageOn is negative if the plan has no stage on the store.
func stageOn(plan *choose.Plan, store string) int {
	return slices.IndexFunc(plan.Stages, func(st choose.Stage) bool { return st.Kind == choose.Store && spelling.Same(st.Pool, store) })
}

// awaitTurn returns nil once the plan may read a stage's store. After an error the plan must end.
func (a *attempt) awaitTurn(ctx context.Context, stage int) error {
	turn, waits := make(chan struct{}), true
	var trip time.Duration
	a.step(func(now mono.Time) {
		switch {
		case a.ending != choose.Chosen:
		case a.place.MayRead(stage):
			trip = a.place.TurnTrip()
			a.sendLocked(a.place.Enter(now, stage))
			a.sendLocked(a.place.BeginRead(stage, func() {
				waits = false
				close(turn)
			}))
		default:
			a.endLocked(now, choose.StoreBusy)
		}
	})
	if patience, limited := a.patience(ctx, stage, trip); limited {
		defer time.AfterFunc(patience, func() {
			a.step(func(now mono.Time) {
				if waits && a.ending == choose.Chosen {
					a.endLocked(now, choose.StoreBusy)
					a.noteAttachment(ctx)
				}
			})
		}).Stop()
	}
	select {
	case <-turn:
	case <-a.ctx.Done():
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	return a.over()
}

// trackRead runs a read, and its wait for a turn, as one call of the plan. If the plan may not read, it ends, and only detached work reads, through untracked.
func (s *scope) trackRead(ctx context.Context, awaitTurn, untracked, read func() error) error {
	began := false
	err := s.Track(ctx, func() error {
		if err := awaitTurn(); err != nil {
			return err
		}
		began = true
		return read()
	})
	if !began {
		return extra.Trespass(ctx, err, untracked)
	}
	return err
}
