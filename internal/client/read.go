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

// Read makes one read of a store, for a caller that has not said whose client it uses. ebb.Read documents it.
func Read(ctx context.Context, store string, read func() error) error {
	return TimedRead(ctx, store, timed(read))
}

func timed(read func() error) func() (time.Duration, error) {
	return func() (time.Duration, error) {
		began := mono.Now()
		err := read()
		return mono.Now().Sub(began), err
	}
}

// TimedRead is Read for a read that says how long it took, as one in another process does.
func TimedRead(ctx context.Context, store string, read func() (time.Duration, error)) error {
	untimed := func() error {
		_, err := read()
		return err
	}
	if _, isExtra := extra.From(ctx); !isExtra {
		if w, ok := ctx.Value(readWatchKey{}).(*readWatch); ok {
			return w.read(ctx, store, read)
		}
		return untimed()
	}
	s, stage, err := storeStage(ctx, store)
	if err != nil {
		return extra.Trespass(ctx, err, untimed)
	}
	began := false
	err = s.Track(ctx, func() error {
		if err := s.attempt.awaitTurn(ctx, stage, true); err != nil {
			return err
		}
		began = true
		return s.attempt.readInTurn(stage, read)
	})
	if !began { // The plan has ended, and only detached work reads.
		return extra.Trespass(ctx, err, untimed)
	}
	return err
}

// storeStage finds the plan that a context of extra work belongs to, and its stage on a store. That is stubbed under ebbtest.
func storeStage(ctx context.Context, store string) (s *scope, stage int, _ error) {
	switch s = scopeOf(ctx); {
	case s == nil:
		return nil, 0, fmt.Errorf("ebb: a gate's extra work read the store %q, which only a plan's own code may do", store)
	case s.attempt.client.script.Stub != nil:
		return s, stubbed, nil
	}
	plan := s.attempt.place.Plan
	if stage = stageOn(plan, store); stage < 0 {
		return nil, 0, fmt.Errorf("ebb: plan %q has no stage on a store %q in the configuration", plan.Name, store)
	}
	return s, stage, nil
}

// stubbed is a stage that takes no turns.
const stubbed = -1

// readInTurn makes a read that has its turn, and tells the dispatcher how it went.
func (a *attempt) readInTurn(stage int, read func() (time.Duration, error)) error {
	took, err := read()
	if stage == stubbed {
		return err
	}
	// A read that the plan's end cut short says nothing of the store, unless it was slow already.
	if cutShort := err != nil && a.over() != nil; !cutShort || took > a.place.Plan.Stages[stage].SlowRead {
		a.step(func(now mono.Time) { a.sendLocked(a.place.EndRead(now, stage, max(took, 1), err != nil)) })
	}
	return err
}

// stageOn is negative if the plan has no stage on the store.
func stageOn(plan *choose.Plan, store string) int {
	return slices.IndexFunc(plan.Stages, func(st choose.Stage) bool { return st.Kind == choose.Store && spelling.Same(st.Pool, store) })
}

// awaitTurn returns nil once the plan may read a stage's store. After an error the plan must end.
func (a *attempt) awaitTurn(ctx context.Context, stage int, mayBeShared bool) error {
	if stage == stubbed {
		return a.over()
	}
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
	if patience, limited := a.patience(ctx, stage, trip); limited && mayBeShared {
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
