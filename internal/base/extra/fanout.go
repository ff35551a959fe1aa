package extra

import (
	"context"
	"errors"
	"sync"
	"time"
)

// closeCall is how near its own deadline an answer may go unseen, even with no other call beside it.
const closeCall = time.Millisecond

// A Fanout notices work that may have gone on with answers unread, because a timeout of its own
// had passed. The zero value is ready.
type Fanout struct {
	mu sync.Mutex
	// open counts the calls in progress. Once it has passed one, the work has fanned out.
	open   int
	fanned bool
	// timeout is a context with a deadline of the work's own, under which calls fanned out.
	timeout context.Context
}

// Ended notes a call that ended well. cutoff is the deadline that the work was given, or zero.
func (f *Fanout) Ended(ctx context.Context, cutoff time.Time) {
	own, limited := ctx.Deadline()
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.open--; limited && (cutoff.IsZero() || own.Before(cutoff)) && (f.fanned || time.Until(own) < closeCall) {
		f.timeout = ctx
	}
}

// MoveOn notes that the work begins so many calls, waits for baseline or returns. It fails if
// the timeout of a fan-out passed first: the work may have taken that for its cue.
func (f *Fanout) MoveOn(calls int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.timeout != nil && errors.Is(f.timeout.Err(), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	if f.open == 0 {
		f.timeout = nil
	}
	f.open += calls
	f.fanned = f.fanned || f.open > 1
	return nil
}
