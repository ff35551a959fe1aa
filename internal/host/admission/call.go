package admission

import (
	"context"
	"time"
)

// Call is one baseline call. A nil Call never waits.
type Call struct {
	slots *Slots

	// These are guarded by the lock of slots.
	letIn chan struct{} // set while it waits, and closed afterwards
	count *int          // that it is in, once in the server
}

// Baseline counts a call that has arrived. It must Wait before it goes to the server, and End afterwards.
func (s *Slots) Baseline() *Call {
	if s == nil {
		return nil
	}
	c := &Call{slots: s}
	s.change(func() {
		if s.displacesLocked(len(s.waiting)) {
			c.letIn, s.waiting = make(chan struct{}), append(s.waiting, c)
		} else {
			c.moveLocked(&s.prompt)
		}
	})
	return c
}

// moveLocked ends the call's wait, and puts it in a count, or with nil in none.
func (c *Call) moveLocked(to *int) {
	if c.letIn != nil {
		close(c.letIn)
	}
	if c.count != nil {
		*c.count--
	}
	if c.letIn, c.count = nil, to; to != nil {
		*to++
	}
}

func (c *Call) turn() <-chan struct{} {
	if c == nil {
		return nil
	}
	c.slots.mu.Lock()
	defer c.slots.mu.Unlock()
	return c.letIn
}

// Wait returns once the call may go to the server, or ctx has ended. From then on it counts as being in the server.
func (c *Call) Wait(ctx context.Context) {
	turn := c.turn()
	if turn == nil {
		return
	}
	s := c.slots
	select {
	case <-turn:
	case <-ctx.Done():
		s.change(func() {
			if c.letIn != nil {
				c.moveLocked(&s.delayed)
			}
		})
	case <-time.After(patience): // The server may well have more room than was declared, so calls that hang must not keep baseline out.
		s.change(func() {
			if c.letIn != nil {
				s.own, s.writtenOff = 0, s.entries
				c.moveLocked(&s.prompt)
			}
		})
	}
}

// End gives the call's slot back. It does nothing the second time.
func (c *Call) End() {
	if c != nil {
		c.slots.change(func() { c.moveLocked(nil) })
	}
}
