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
