// Package lease is the arithmetic of the right to do extra work: how long a
// lease lasts, which grant supersedes which, and how a global cap is sliced
// among relays. It does no I/O and reads no clock.
//
// A lease passes from the controller's leader to a relay to a client or gate.
// At each hop the holder counts from when it sent its request, and the granter
// promises no more than it had left when that request arrived. So no lease ends
// later than Max after the start of a quorum confirmation, whatever is delayed,
// replayed or paused on the way, and no clock is ever compared with another.
package lease

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Max is the length of the whole chain.
const Max = 4500 * time.Millisecond

// Version orders grants. Epoch is the leader's Raft term, and Serial counts
// that leader's grants.
type Version struct{ Epoch, Serial uint64 }

// Before reports whether v was granted before w.
func (v Version) Before(w Version) bool {
	return v.Epoch < w.Epoch || v.Epoch == w.Epoch && v.Serial < w.Serial
}

// precedes reports whether v is w, or an earlier grant of w's leader.
func (v Version) precedes(w Version) bool { return v.Epoch == w.Epoch && v.Serial <= w.Serial }

// Life is what a granter whose own lease ends at expires may promise in answer
// to a request that it received at received. The answer may be sent, or sent
// again, at any later time.
func Life(expires, received mono.Time) time.Duration {
	return min(max(expires.Sub(received), 0), Max)
}

// Offer is the part of a grant that says how long it lasts.
type Offer struct {
	Version Version
	// Request is the number that Holder.Ask gave the request being answered.
	Request uint64
	Life    time.Duration
}

// remembered is how many requests a Holder can still accept answers to.
const remembered = 32

// Holder is one process's side of a lease. The zero value holds nothing.
type Holder struct {
	asked    uint64
	sent     [remembered]mono.Time
	version  Version
	accepted mono.Time
	expires  mono.Time
	ever     bool
}

// Ask notes that a request is about to be sent, and returns its number.
func (h *Holder) Ask(now mono.Time) uint64 {
	h.asked++
	h.sent[h.asked%remembered] = now
	return h.asked
}

// Accept takes an offer in place of the lease held, and reports whether it did.
// It refuses one that has already run out or is older than the one held. That
// fence is dropped after Max, when all that it guards against has expired, so
// that a cluster rebuilt from nothing, with low terms, is obeyed.
func (h *Holder) Accept(now mono.Time, o Offer) bool {
	if o.Request == 0 || o.Request > h.asked || h.asked-o.Request >= remembered {
		return false
	}
	expires := h.sent[o.Request%remembered].Add(min(o.Life, Max))
	if expires <= now {
		return false
	}
	if h.ever && o.Version.Before(h.version) && now.Sub(h.accepted) < Max {
		return false
	}
	if h.ever && o.Version == h.version {
		expires = max(expires, h.expires)
	}
	h.version, h.accepted, h.expires, h.ever = o.Version, now, expires, true
	return true
}

// Asked is when the request of an offer that has just been accepted was sent.
func (h *Holder) Asked(request uint64) mono.Time { return h.sent[request%remembered] }

// Expires is when the lease ends.
func (h *Holder) Expires() mono.Time { return h.expires }

// Left is how long the lease still runs: zero if there is none.
func (h *Holder) Left(now mono.Time) time.Duration {
	if !h.ever {
		return 0
	}
	return max(h.expires.Sub(now), 0)
}

// Version is that of the last offer accepted.
func (h *Holder) Version() Version { return h.version }
