package peer

import (
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/base/stripe"
)

// maxAssigned is the most assignments kept from one renewal to the next.
const maxAssigned = 8192

// Assigned tells the ledger, with the next renewal, that a token was issued. It
// does no I/O, and the notice may be lost. It reports false if there is no room for the notice.
func (c *Client) Assigned(tok string) bool { return c.outbox.assigned.add(tok) }

// assignments holds the tokens that the ledger has yet to hear of. Every request
// may add one, so the cores write to one word at most maxAssigned times a renewal.
type assignments struct {
	// halfFull, if set, is called when the next renewal should not wait. It must not block.
	halfFull func()
	held     atomic.Int64
	stripes  stripe.Set[struct {
		tokens  []string
		dropped uint64
	}]
}

func (a *assignments) add(tok string) (room bool) {
	room = a.reserve()
	s := stripe.Lock(&a.stripes)
	defer s.Unlock()
	if room {
		s.Value.tokens = append(s.Value.tokens, tok)
	} else {
		s.Value.dropped++
	}
	return room
}

func (a *assignments) reserve() bool {
	if a.held.Load() >= maxAssigned {
		return false
	}
	switch held := a.held.Add(1); {
	case held > maxAssigned:
		a.held.Add(-1)
		return false
	case held == maxAssigned/2 && a.halfFull != nil:
		a.halfFull()
	}
	return true
}

// take removes the tokens, and returns them.
func (a *assignments) take() (tokens []string) {
	for s := range stripe.All(&a.stripes) {
		tokens, s.tokens = append(tokens, s.tokens...), nil
	}
	a.held.Add(-int64(len(tokens)))
	return tokens
}

// dropped is how many tokens have found no room.
func (a *assignments) dropped() (n uint64) {
	for s := range stripe.All(&a.stripes) {
		n += s.dropped
	}
	return n
}

// CanAssign reports whether Assigned has room at present.
func (c *Client) CanAssign() bool { return c.outbox.assigned.held.Load() < maxAssigned }
