package client

import (
	"context"
	"errors"
	"time"
)

const (
	// A read that may have been detached spends at most one in timeoutParts of its own timeout on waiting for a turn.
	// One that is not likely to be spends one in attachedParts, and waits for up to turnTrips round trips to the dispatcher.
	timeoutParts, attachedParts, turnTrips = 5, 2, 3
	// leastTrip allows for a busy process, where the dispatcher is near.
	leastTrip = time.Millisecond
)

// patience is how long an ebb.Read may wait for its plan's turn at a stage's store, if that is limited by more than the cutoff.
//
// A read whose deadline is not the plan's may have been detached, and baseline may be waiting for it. So it waits
// no longer than baseline can be kept waiting in the store itself. That may be less than it takes to ask for a turn,
// so it waits for that too once the plan's reads have proved to end with it.
func (a *attempt) patience(ctx context.Context, stage int, trip time.Duration) (_ time.Duration, limited bool) {
	cutoff, _ := a.ctx.Deadline()
	most := a.place.Plan.Stages[stage].SlowRead / 2
	own, timed := ctx.Deadline()
	if !timed {
		return most, true
	}
	if attached, _ := a.client.attached.Load(a.code); attached == true && own.Before(cutoff) {
		return min(most+turnTrips*max(trip, leastTrip), time.Until(own)/attachedParts), true
	}
	return min(most, time.Until(own)/timeoutParts), !own.Equal(cutoff)
}

// noteAttachment learns from the context of a read whose plan has just been ended.
func (a *attempt) noteAttachment(read context.Context) {
	if err := read.Err(); err == nil {
		a.client.attached.Store(a.code, false)
	} else if errors.Is(err, context.Canceled) {
		a.client.attached.LoadOrStore(a.code, true)
	}
}
