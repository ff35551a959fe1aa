// Package roster lets the callers of a Raft group tell its nodes from another cluster's.
// An address may be used again once its seat has moved, and flags name it for long after.
package roster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
)

// ErrStranger is why a node is passed over.
var ErrStranger = errors.New("it belongs to another cluster: take it out of the list of addresses, or restart this process to follow it")

// Word is what a node says of its group.
type Word struct {
	// Group is 0 if the node has no seat, or is of the release 48a21cb or earlier.
	Group  uint64
	Voters []string
	// Held has the addresses at which the group has or has had a seat.
	Held []string
	// Self is the address of its seat.
	Self string
	// Leader is the address of the seat that leads, if it knows one.
	Leader string
}

const (
	// outlast is how long a group must be silent before another takes its place from only a few of its seats.
	outlast = 10 * time.Second
	// settle is how long a caller may take to hear from all the groups at its addresses.
	settle = 10 * time.Second
)

// Roster is the group that a caller follows. It is safe for concurrent use.
type Roster struct {
	// Given are the addresses that the caller started from.
	Given []string

	mu    sync.Mutex
	group uint64
	seats []string
	// led says that the group has been heard to have a leader, first at ledSince.
	led      bool
	ledSince mono.Time
	// canvassed says that all the given addresses have been asked once.
	canvassed bool
	// former are the groups that it followed before.
	former []uint64
	// names has the seat that last answered at each address, which may be another name for it.
	names map[string]string
	// vetted has the addresses that have not failed since they spoke for the group.
	vetted map[string]bool
	// claims has the given addresses that each group is known to hold, or to have held.
	claims map[uint64][]string
	// rival has answered at a seat since rivalSince, and the group's leader has not been heard of.
	// Two rivals keep each other out, since either may be a stranger.
	rival      uint64
	rivalSince mono.Time
}

// Hear takes the word of the node at addr, unless that is a stranger.
func (r *Roster) Hear(now mono.Time, addr string, w Word) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if delete(r.vetted, addr); w.Group == 0 {
		return nil
	}
	if r.claims == nil {
		r.claims = map[uint64][]string{}
	}
	r.claims[w.Group] = Among(r.Given, slices.Concat(r.claims[w.Group], w.Voters, w.Held, []string{addr}))
	if w.Group != r.group {
		if r.group != 0 && !r.outbidLocked(now, w) && !r.succeededLocked(now, addr, w) {
			return ErrStranger
		}
		if w.Leader == "" && (slices.Contains(r.former, w.Group) || len(Among(r.seats, w.Voters)) > 0) { // It may be of a history that was given up.
			return nil
		}
		if !slices.Contains(r.former, r.group) {
			r.former = append(r.former, r.group)
		}
		r.group, r.seats, r.led, r.names, r.vetted = w.Group, w.Voters, false, map[string]string{}, map[string]bool{}
	}
	if r.names[addr], r.vetted[addr] = w.Self, true; w.Leader != "" {
		if !r.led {
			r.ledSince = now
		}
		r.led, r.rival = true, 0
	}
	if w.Leader == w.Self { // A follower's voters may be old.
		r.seats = w.Voters
	}
	return nil
}

// outbidLocked reports whether the given addresses stand for w's group rather than this one, which may only have spoken first.
// They stand for the group that has held the most of them, and then for the one that still sits at the most.
func (r *Roster) outbidLocked(now mono.Time, w Word) bool {
	if theirs, ours := len(r.claims[w.Group]), len(r.claims[r.group]); theirs != ours {
		return theirs > ours
	}
	// The survivor of a rebuild names seats that it has lost. And a group that the caller has settled on may move away.
	current := w.Leader != "" && len(Among(r.seats, w.Voters)) == 0
	settled := r.led && now.Sub(r.ledSince) >= settle
	return current && !settled && len(Among(r.Given, w.Voters)) > len(Among(r.Given, r.seats))
}

// succeededLocked reports whether w's group has taken this one's seats, which is how it looks when it is
// overridden, rebuilt or made anew. But a seat may also have moved while the caller was cut off.
func (r *Roster) succeededLocked(now mono.Time, addr string, w Word) bool {
	switch {
	case !r.led && w.Leader != "" && 2*len(Among(r.seats, w.Held)) > len(r.seats): // The first to speak was left behind by a rebuild.
		return true
	case !r.seatedLocked(addr):
		return false
	case 2*len(Among(r.seats, w.Voters)) > len(r.seats):
		return true
	case r.rival != w.Group:
		r.rival, r.rivalSince = w.Group, now
	}
	return now.Sub(r.rivalSince) >= outlast
}

// Among returns those of addrs that are in others.
func Among(addrs, others []string) []string {
	return slices.DeleteFunc(slices.Clone(addrs), func(addr string) bool { return !slices.Contains(others, addr) })
}

// Joined returns addrs, and then those of more that it lacks.
func Joined(addrs, more []string) []string {
	return slices.Concat(addrs, slices.DeleteFunc(slices.Clone(more), func(addr string) bool { return slices.Contains(addrs, addr) }))
}

func (r *Roster) seatedLocked(addr string) bool {
	return slices.Contains(r.seats, addr) || slices.Contains(r.seats, r.names[addr])
}

// Failed notes that a call to addr failed, after which somebody else may answer there.
func (r *Roster) Failed(addr string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.vetted, addr)
}

// Vet returns nil if addr may be sent a call. Ask must get a node's word and pass it to Hear, or call Failed.
func (r *Roster) Vet(addr string, ask func(addr string) error) error {
	r.mu.Lock()
	known := r.vetted[addr] && r.seatedLocked(addr) && !r.unaskedLocked()
	r.mu.Unlock()
	if known {
		return nil
	}
	if err := ask(addr); err != nil || !r.inDoubt() {
		return err
	}
	AskAll(r.Given, ask)
	r.mu.Lock()
	r.canvassed = true
	r.mu.Unlock()
	return ask(addr)
}

// inDoubt reports whether the given addresses may hold a group with a better claim.
func (r *Roster) inDoubt() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.group != 0 && (2*len(r.claims[r.group]) < len(r.Given) || r.unaskedLocked())
}

// unaskedLocked reports whether the given addresses have yet to be asked, though a group among them could outbid this one.
func (r *Roster) unaskedLocked() bool {
	return !r.canvassed && (len(r.claims[r.group]) < len(r.Given) || 2*len(Among(r.Given, r.seats)) < len(r.Given))
}

// AskAll asks nodes side by side, for what Hear learns from them.
func AskAll(addrs []string, ask func(addr string) error) {
	var asking sync.WaitGroup
	for _, addr := range addrs {
		asking.Go(func() { _ = ask(addr) })
	}
	asking.Wait()
}

// learnEvery is well under the time in which a machine can be retired and used again.
const learnEvery = 5 * time.Second

// Follow keeps a long-lived caller's view of its group up to date, until ctx ends.
func Follow(ctx context.Context, learn func(context.Context)) {
	for ok := true; ok; ok = wait.Sleep(ctx, learnEvery) {
		learn(ctx)
	}
}
