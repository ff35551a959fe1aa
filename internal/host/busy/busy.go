// Package busy tells from a call's traffic whether a server is working on it.
//
// A unary call is work from its request to its answer. A stream may be that too, or may sit idle for
// hours, as a health watch does. One rule serves both: a call counts while it is owed an answer, and
// otherwise until it has been silent for Lull.
package busy

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// Lull is the silence after which a stream that is owed nothing counts as idle. It is several times
// the gap between the tokens of a generating model.
const Lull = 500 * time.Millisecond

// Slot is a server's capacity, held by one call. A gate.Call is one.
type Slot interface {
	End()
	Discard()
}

// Counter holds a Slot for each of one server's calls that is being worked on. It is safe for concurrent use.
type Counter struct {
	// OnQuestion, if set before the first call, is told each time that a call comes to be owed an answer.
	// What it returns is called once, when the answer begins or is given up.
	OnQuestion func() (settled func())

	take     func() Slot
	patience time.Duration
	made     time.Time

	open, working, begun atomic.Int64
	usual                atomic.Int64 // how long whole calls have taken lately, as a time.Duration
	lastAnswer           atomic.Int64 // as a time.Duration since made, or -1
}

// NewCounter returns a Counter for a server that takes at most patience over an answer. A call that
// has waited longer is taken for a subscription with nothing to report.
func NewCounter(take func() Slot, patience time.Duration) *Counter {
	n := &Counter{take: take, patience: patience, made: time.Now()}
	n.lastAnswer.Store(-1)
	return n
}

// Open is how many calls have begun and not ended, idle ones included.
func (n *Counter) Open() int { return int(n.open.Load()) }

// Working is how many Slots are held.
func (n *Counter) Working() int { return int(n.working.Load()) }

// Begun is how many calls there have been.
func (n *Counter) Begun() int64 { return n.begun.Load() }

// AnsweredWithin reports whether any call has had an answer, or a part of one, in the last span.
func (n *Counter) AnsweredWithin(span time.Duration) bool {
	last := n.lastAnswer.Load()
	return last >= 0 && time.Since(n.made)-time.Duration(last) < span
}

// Call is one call or stream. It is safe for concurrent use. Once it has ended its methods do
// nothing, and the zero value has ended.
type Call struct {
	n *Counter

	mu       sync.Mutex
	open     bool
	began    time.Time
	slot     Slot      // nil while it is idle
	until    time.Time // when it gives the slot back
	timer    *time.Timer
	owed     bool   // the caller has sent something since the last answer
	settled  func() // from OnQuestion
	answered bool
	rested   bool // it has been idle, so its length says nothing of the server's speed
}

// Begin counts a call that has opened, and has asked for nothing yet.
func (n *Counter) Begin() *Call {
	n.begun.Add(1)
	n.open.Add(1)
	c := &Call{n: n, open: true, began: time.Now()}
	c.note(func() {})
	return c
}

// Asked notes a request, or a part of one.
func (c *Call) Asked() { c.note(func() { c.owed = true }) }

// AskedAll notes that the caller will send no more. That asks for nothing once answers have begun.
func (c *Call) AskedAll() { c.note(func() { c.owed = c.owed || !c.answered }) }

// Answered notes an answer, or a part of one. Headers are not one: servers send them before they compute.
func (c *Call) Answered() {
	c.note(func() {
		c.owed, c.answered = false, true
		c.n.lastAnswer.Store(int64(time.Since(c.n.made)))
	})
}

// End notes that the server has finished with the call.
func (c *Call) End() {
	c.close(func() {
		c.n.lastAnswer.Store(int64(time.Since(c.n.made)))
		if usual := c.n.usual.Load(); !c.rested {
			took := int64(time.Since(c.began))
			if usual != 0 {
				took = usual + (took-usual)/8
			}
			c.n.usual.Store(took)
		}
		c.releaseLocked()
	})
}

// Drop notes that the server has refused the call or broken it off.
func (c *Call) Drop() { c.close(c.restLocked) }

// Abandon notes that no answer will be seen, as when the caller cancels. Model servers often compute
// on regardless, so a call that is owed an answer counts for as long again as calls usually take.
func (c *Call) Abandon() {
	c.close(func() {
		if c.owed && c.slot != nil {
			c.holdLocked(time.Duration(c.n.usual.Load()))
		} else {
			c.restLocked()
		}
	})
}

// Pause gives the Slot back while wait runs, unless there is traffic meanwhile.
func (c *Call) Pause(wait func()) {
	c.mu.Lock()
	if c.open {
		c.restLocked()
	}
	c.mu.Unlock()
	defer c.note(func() {})
	wait()
}

func (c *Call) note(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.open {
		return
	}
	if change(); !c.owed {
		c.settleLocked()
		c.holdLocked(Lull)
		return
	}
	c.holdLocked(c.n.patience)
	if c.settled == nil && c.n.OnQuestion != nil {
		c.settled = c.n.OnQuestion()
	}
}

func (c *Call) settleLocked() {
	if c.settled != nil {
		c.settled()
		c.settled = nil
	}
}

func (c *Call) close(then func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.open {
		c.open = false
		c.settleLocked()
		then()
		c.n.open.Add(-1)
	}
}

func (c *Call) holdLocked(d time.Duration) {
	if c.slot == nil {
		c.n.working.Add(1)
		c.slot = c.n.take()
	}
	c.until = time.Now().Add(d)
	if c.timer == nil {
		c.timer = time.AfterFunc(d, c.expire)
	} else {
		c.timer.Reset(d)
	}
}

func (c *Call) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case time.Now().Before(c.until): // Traffic came just as the timer fired, and has set it again.
	case c.open:
		c.restLocked()
	default: // Callers give up on the slow calls, so those must stay in the server's latency.
		c.releaseLocked()
	}
}

func (c *Call) restLocked() {
	c.rested = true
	c.settleLocked()
	c.releaseLocked()
}

func (c *Call) releaseLocked() {
	switch {
	case c.slot == nil:
		return
	case c.rested:
		c.slot.Discard()
	default:
		c.slot.End()
	}
	c.slot = nil
	c.timer.Stop()
	c.n.working.Add(-1)
}

type callKey struct{}

// With marks ctx as that of a handler which c counts.
func With(ctx context.Context, c *Call) context.Context { return context.WithValue(ctx, callKey{}, c) }

// From returns the Call that With put in ctx, or nil.
func From(ctx context.Context) *Call {
	c, _ := ctx.Value(callKey{}).(*Call)
	return c
}
