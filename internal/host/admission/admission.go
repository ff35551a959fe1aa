// Package admission keeps extra work from getting baseline refused by a Go server that takes only so many calls at once.
//
// Extra work cannot be taken back out of such a server. So a baseline call whose slot it has taken
// waits in its handler for the next free slot, as it would in a server with a queue. A call that would have
// found no slot anyway never waits, and the server deals with it as it always does.
package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

const (
	// patience is the time after which a waiting call is let in even though no slot has come free.
	patience = time.Second
	roomPoll = time.Millisecond
)

// Slots counts the calls in one server. It is safe for concurrent use. A nil Slots lets everything in at once.
type Slots struct {
	limit int

	mu sync.Mutex
	// The calls in the server: extra work, baseline that went straight in, and baseline that had to wait.
	own, prompt, delayed int
	waiting              []*Call
	// entries counts calls of extra work. Those up to writtenOff are no longer in own, since a call has waited for them in vain.
	entries, writtenOff uint64
}

// New returns the Slots of a server that takes so many calls.
func New(slots int) *Slots { return &Slots{limit: slots} }

func (s *Slots) usedLocked() int { return s.own + s.prompt + s.delayed }

// Extra takes a slot for a call of extra work. It waits while there is none, or baseline is behind, and fails only if ctx ends.
func (s *Slots) Extra(ctx context.Context) (leave func(), err error) {
	if s == nil {
		return func() {}, nil
	}
	for {
		s.change(func() {
			if s.usedLocked() < s.limit && len(s.waiting)+s.delayed == 0 {
				leave = s.enterLocked()
			}
		})
		if leave != nil {
			return leave, nil
		}
		if !wait.Sleep(ctx, roomPoll) {
			return nil, ctx.Err()
		}
	}
}

// displacesLocked reports whether a call behind so many others finds no slot, and would have found one without Ebb.
// A delayed call counts like extra work, since without the delay it might have ended by now.
func (s *Slots) displacesLocked(ahead int) bool {
	return s.usedLocked()+ahead >= s.limit && s.prompt+ahead < s.limit
}

func (s *Slots) enterLocked() (leave func()) {
	s.own++
	s.entries++
	entry := s.entries
	return func() {
		s.change(func() {
			if entry > s.writtenOff {
				s.own--
			}
		})
	}
}

// Away runs f, during which one baseline call needs no slot.
func (s *Slots) Away(f func()) {
	if s != nil {
		s.change(func() { s.prompt-- })
		defer s.change(func() { s.prompt++ })
	}
	f()
}

// change applies update, and lets in the calls that need wait no longer.
func (s *Slots) change(update func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	update()
	s.waiting = slices.DeleteFunc(s.waiting, func(c *Call) bool {
		if c.letIn != nil && !s.displacesLocked(0) {
			c.moveLocked(&s.delayed)
		}
		return c.letIn == nil
	})
}
