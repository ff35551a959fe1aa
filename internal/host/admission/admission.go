// Package admission keeps extra work from getting baseline refused by a server that takes only so many calls at once.
//
// Extra work cannot be taken back out of such a server. So a baseline call whose slot it has taken
// waits here for the next free slot, as it would in a server with a queue. A call that would have
// found no slot anyway never waits, and the server deals with it as it always does.
// No call is ever sent twice, since a refusal does not prove that the server has not run it.
package admission

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

const (
	// LeastPatience is the shortest time after which a waiting call is let in even though no slot has come free.
	LeastPatience = time.Second
	// A probe waits probePatience for a slot, and needs none once there has been none for probeAnywayAfter.
	probePatience, probeAnywayAfter = 250 * time.Millisecond, 2 * time.Second
	roomPoll                        = time.Millisecond
)

// Slots counts the calls in one server. It is safe for concurrent use. A nil Slots lets everything in at once.
type Slots struct {
	declared int
	slowest  func() time.Duration

	mu sync.Mutex
	// limit is how many calls the server takes. It is less than declared if the server has refused fewer.
	limit int
	// accepted is the most baseline calls that the server has had at once, and answered.
	accepted int
	// The calls in the server: Ebb's own, baseline that went straight in, and baseline that had to wait.
	own, prompt, delayed int
	waiting              []*Call
	// silent counts baseline's streams that are open and idle.
	silent int
	// roomy is whether the server has shown that those keep no slots, which counts unless it has ever refused a call.
	roomy, refuses bool
	doubts         doubts
	// entries counts Ebb's own calls. Those up to writtenOff are no longer in own, since a call has waited for them in vain.
	entries, writtenOff uint64
	// connected counts baseline's connections.
	connected   int
	connections connectionLimit
	probing     chan func() // takes the slot of a probe that waits for one
	probed      time.Time
}

// New returns the Slots of a server that is said to take so many calls. slowest, if not nil, returns how long a call of extra work may take.
func New(slots int, slowest func() time.Duration) *Slots {
	return &Slots{declared: slots, limit: slots, slowest: slowest}
}

func (s *Slots) usedLocked() int { return s.own + s.prompt + s.delayed }

// Extra takes a slot for a call of extra work. It waits while there is none, or baseline is behind, and fails only if ctx ends.
func (s *Slots) Extra(ctx context.Context) (leave func(), err error) {
	if s == nil {
		return func() {}, nil
	}
	for {
		s.change(func() {
			if s.usedLocked() < s.limit && len(s.waiting)+s.delayed == 0 && s.probing == nil && s.connections.allows(time.Now(), s.connected+s.own+1) {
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

// Probe takes the next free slot for a health probe. It fails if none comes soon, since the probe could overtake a call
// that has been let in. But a server that stays full is probed now and then, since a sick one often is.
func (s *Slots) Probe() (leave func(), ok bool) {
	if s == nil {
		return func() {}, true
	}
	turn := make(chan func(), 1)
	s.change(func() { s.probing = turn })
	select {
	case leave = <-turn:
		return leave, true
	case <-time.After(probePatience):
	}
	s.change(func() {
		if s.probing = nil; len(turn) > 0 {
			leave = <-turn
		} else if !s.isFullLocked() || time.Since(s.probed) > probeAnywayAfter {
			leave, s.probed = s.enterLocked(), time.Now()
		}
	})
	return leave, leave != nil
}

// Trial is for a call of extra work that has its slot. If the server runs it beside more calls and
// silent streams than it has slots, those streams hold none.
func (s *Slots) Trial() (ran func()) {
	beyond := false
	if s != nil {
		s.change(func() { beyond = s.silent > 0 && s.usedLocked()+s.silent > s.limit })
	}
	return func() {
		if beyond {
			s.change(func() { s.roomy = true })
		}
	}
}

// NoteRefusal is for a call of extra work that the server has refused.
func (s *Slots) NoteRefusal() {
	if s != nil {
		s.change(func() { s.refuses = true })
	}
}

// keptLocked is how many slots silent streams may be keeping.
func (s *Slots) keptLocked() int {
	if s.roomy && !s.refuses {
		return 0
	}
	return s.silent
}

// isFullLocked reports whether the server has no slot left, or has none if silent streams keep theirs, as they may.
func (s *Slots) isFullLocked() bool {
	return s.usedLocked() >= s.limit || s.usedLocked()+s.keptLocked() >= s.limit && s.prompt+s.keptLocked() <= s.limit
}

// displacesLocked reports whether a call behind so many others finds no slot, and would have found one without Ebb.
// A delayed call counts like extra work, since without the delay it might have ended by now.
// Whether a silent stream keeps its slot depends on the server, so the call waits if either is so.
func (s *Slots) displacesLocked(ahead int) bool {
	displaced := func(others int) bool { return s.usedLocked()+others >= s.limit && s.prompt+others < s.limit }
	return displaced(ahead) || displaced(ahead+s.keptLocked())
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
		if c.state == waiting && !s.overConnectedLocked() && !s.displacesLocked(0) {
			c.enterLocked(delayed)
		}
		return c.state != waiting
	})
	if s.probing != nil && !s.isFullLocked() && (s.own == 0 || !s.connections.exceededBy(s.connected+s.own+1)) {
		s.probing <- s.enterLocked()
		s.probing, s.probed = nil, time.Now()
	}
}
