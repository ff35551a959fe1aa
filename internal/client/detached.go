package client

import (
	"context"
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

// A read that may have been detached spends at most one in timeoutParts of its own timeout on waiting for a turn.
const timeoutParts = 5

// patience is how long a read may wait for its plan's turn at a stage's store, if that is limited by more than the cutoff.
//
// A read whose deadline is not the plan's may have been detached, and baseline may be waiting for it. So it waits
// no longer than baseline can be kept waiting in the store itself.
func (a *attempt) patience(ctx context.Context, stage int) (_ time.Duration, limited bool) {
	cutoff, _ := a.ctx.Deadline()
	most := a.place.Plan.Stages[stage].SlowRead / 2
	if own, timed := ctx.Deadline(); timed {
		return min(most, time.Until(own)/timeoutParts), !own.Equal(cutoff)
	}
	return most, true
}
