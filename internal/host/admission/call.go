package admission

import (
	"context"
	"time"
)

type state int

const (
	ended state = iota
	waiting
	prompt
	delayed
	silent
)

// Call is one baseline call. A nil Call never waits.
type Call struct {
	slots *Slots

	// The rest is guarded by the lock of slots.
	state state
	letIn chan struct{} // closed when it stops waiting
	// As it went in: the calls in the server, those of them that were Ebb's own, and those that were prompt.
	ahead, ownAhead, promptAhead int
	silentAhead                  int
}

// Baseline counts a call that has arrived. It must Wait before it goes to the server, and End afterwards.
func (s *Slots) Baseline() *Call {
	if s == nil {
		return nil
	}
	c := &Call{slots: s}
	s.change(func() {
		if s.displacesLocked(len(s.waiting)) || s.overConnectedLocked() {
			c.queueLocked()
		} else {
			c.enterLocked(prompt)
		}
	})
	return c
}

func (c *Call) queueLocked() {
	c.leaveLocked()
	c.state, c.letIn = waiting, make(chan struct{})
	c.slots.waiting = append(c.slots.waiting, c)
}

func (c *Call) enterLocked(as state) {
	s := c.slots
	c.leaveLocked()
	c.state, c.ahead, c.ownAhead, c.promptAhead = as, s.usedLocked(), s.own, s.prompt
	if c.silentAhead = s.silent; as == prompt {
		s.prompt++
	} else {
		s.delayed++
	}
}

func (c *Call) leaveLocked() {
	switch c.state {
	case waiting:
		close(c.letIn)
	case prompt:
		c.slots.prompt--
	case delayed:
		c.slots.delayed--
	case silent:
		c.slots.silent--
	case ended:
	}
	c.state, c.letIn = ended, nil
}

// MustWait reports whether Wait would block.
func (c *Call) MustWait() bool { return c.turn() != nil }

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
	s, patience := c.slots, LeastPatience
	if s.slowest != nil {
		patience = max(patience, s.slowest())
	}
	select {
	case <-turn:
	case <-ctx.Done():
		s.change(func() {
			if c.state == waiting {
				c.enterLocked(delayed)
			}
		})
	case <-time.After(patience): // The server may well have more room than was declared, so calls that hang must not keep baseline out.
		s.change(func() {
			if c.state == waiting {
				s.own, s.writtenOff = 0, s.entries
				c.enterLocked(prompt)
			}
		})
	}
}

// Refused ends a call whose refusal has gone to its caller. If Ebb's own calls may have caused it, the server is taken to have fewer slots.
// One that has taken over twice as many calls has refused for another reason.
func (c *Call) Refused() {
	c.end(func(s *Slots) {
		if s.refuses = true; (c.state == prompt || c.state == delayed) && c.ownAhead > 0 {
			s.limit = min(s.limit, max(c.ahead, s.accepted/2))
		}
	})
}

// doubts are the refusals beside Ebb's own calls since the server last served a call behind as many.
type doubts struct{ count, ahead int }

// enoughDoubts in a row are taken to show the server's limit.
const enoughDoubts = 4

// MaybeRefused is Refused for an answer that applications also give for reasons of their own. Those come however full the server is.
func (c *Call) MaybeRefused() {
	c.end(func(s *Slots) {
		if s.refuses = true; c.ownAhead == 0 {
			s.doubts = doubts{}
		} else if s.doubts = (doubts{s.doubts.count + 1, max(s.doubts.ahead, c.ahead)}); s.doubts.count == enoughDoubts {
			s.limit, s.doubts = min(s.limit, max(s.doubts.ahead, s.accepted)), doubts{}
		}
	})
}

// Answered ends a call that the server has served.
func (c *Call) Answered() {
	c.end(func(s *Slots) {
		if c.ahead >= s.doubts.ahead {
			s.doubts = doubts{}
		}
		s.roomy = s.roomy || c.silentAhead > 0 && c.ahead+c.silentAhead >= s.limit
		if c.state == prompt && c.ahead == c.promptAhead {
			s.accepted = max(s.accepted, c.ahead+1)
			s.limit = min(max(s.limit, c.ahead+1), s.declared)
		}
	})
}

// Rest notes that a stream has gone idle, and leaves its slot to extra work.
func (c *Call) Rest() {
	if c != nil {
		c.slots.change(func() {
			if c.state != ended {
				c.leaveLocked()
				c.state = silent
				c.slots.silent++
			}
		})
	}
}

// Resume counts a stream again after Rest. It is in the server already, so it waits for nothing.
func (c *Call) Resume() {
	if c != nil {
		c.slots.change(func() {
			if c.state == silent {
				c.enterLocked(prompt)
			}
		})
	}
}

// End gives the call's slot back. It does nothing the second time.
func (c *Call) End() { c.end(func(*Slots) {}) }

func (c *Call) end(learn func(*Slots)) {
	if c != nil {
		c.slots.change(func() {
			learn(c.slots)
			c.leaveLocked()
		})
	}
}
