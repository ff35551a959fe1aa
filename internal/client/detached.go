package client

import (
	"context"
	"errors"
	"time"
)

// OwnLimits tells a store's adapter which of a read's limits are not its plan's.
//
// A read that was sent is allowed to finish after its plan has ended, which keeps its connection usable. But baseline may be
// waiting for a read that has a timeout of its own, or that was detached from the plan, so those limits must hold.
// timeout is zero if there is none. A detached context with a timeout before the cutoff cannot be told from an attached one.
func OwnLimits(ctx context.Context) (timeout time.Time, detached bool) {
	own, limited := ctx.Deadline()
	s := scopeOf(ctx)
	if s == nil || !limited {
		return own, true
	}
	cutoff, _ := s.attempt.ctx.Deadline()
	if own.Equal(cutoff) || time.Until(own) <= 0 { // Nothing is sent under a timeout that has passed.
		return time.Time{}, false
	}
	return own, own.After(cutoff)
}

const (
	// A read that may have been detached spends at most one in timeoutParts of its own timeout on waiting for a turn.
	// One that is not likely to be spends one in attachedParts, and waits for up to turnTrips round trips to the dispatcher.
	timeoutParts, attachedParts, turnTrips = 5, 2, 3
	// leastTrip allows for a busy process, where the dispatcher is near.
	leastTrip = time.Millisecond
)

// patience is how long a read may wait for its plan's turn at a stage's store, if that is limited by more than the cutoff.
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
