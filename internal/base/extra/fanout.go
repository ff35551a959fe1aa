package extra

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// closeCall is how near its own deadline an answer may go unseen, even with no other call beside it.
const closeCall = time.Millisecond

var errTimedOut = fmt.Errorf("ebb: the work went on only after its own timeout for some calls, so it may lack their answers: %w", context.DeadlineExceeded)

// A Fanout notices work that may have gone on with answers unread, because a timeout of its own
// had passed. The zero value is ready.
//
// It sees only the calls' contexts, and not the one under which their answers are collected. A call's context
// may be a child of that one, and be cancelled while the parent's timeout still runs.
type Fanout struct {
	mu sync.Mutex
	// open counts the calls in progress. Once it has passed one, the work has fanned out.
	open   int
	fanned bool
	// timeout is the latest context with a deadline of the work's own, under which calls fanned out.
	timeout context.Context
	// due, unless zero, is such a deadline that counts even if the calls' contexts were cancelled first.
	due time.Time
}

// Ended notes a call that began at the given time, and ended well. cutoff is the deadline that the work was given, or zero.
func (f *Fanout) Ended(ctx context.Context, began, cutoff time.Time) {
	own, limited := ctx.Deadline()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open--; !limited || !cutoff.IsZero() && !own.Before(cutoff) {
		return
	}
	left := time.Until(own)
	if !f.fanned && left >= closeCall {
		return
	}
	if (f.inherits(ctx, own) || left < max(time.Since(began), closeCall)) && (f.due.IsZero() || own.Before(f.due)) {
		f.due = own
	}
	f.timeout = ctx
}

// inherits reports whether another call had the same deadline on another context. Both then have it from a parent.
func (f *Fanout) inherits(ctx context.Context, deadline time.Time) bool {
	if f.timeout == nil || f.timeout.Done() == ctx.Done() {
		return false
	}
	other, _ := f.timeout.Deadline()
	return other.Equal(deadline)
}

// MoveOn notes that the work begins so many calls, waits for baseline or returns. It fails if
// the timeout of a fan-out passed first: the work may have taken that for its cue.
func (f *Fanout) MoveOn(calls int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.timeout != nil && errors.Is(f.timeout.Err(), context.DeadlineExceeded) || !f.due.IsZero() && !time.Now().Before(f.due) {
		return errTimedOut
	}
	if f.open == 0 {
		f.timeout, f.due = nil, time.Time{}
	}
	f.open += calls
	f.fanned = f.fanned || f.open > 1
	return nil
}
