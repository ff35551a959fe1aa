// Package roster lets the callers of a Raft group tell its nodes from another cluster's.
// An address may be used again once its seat has moved, and flags name it for long after.
package roster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// ErrStranger is why a node is passed over.
var ErrStranger = errors.New("it belongs to another cluster: take it out of the list of addresses, or restart this process to follow it")

// Word is what a node says of its group.
type Word struct {
	// Group is 0 if the node has no seat, or is of the release 48a21cb or earlier.
	Group  uint64
	Voters []string
	// Self is the address of its seat.
	Self string
	// Leader is the address of the seat that leads, if it knows one.
	Leader string
}

// Roster is the group that a caller follows. It is safe for concurrent use.
type Roster struct {
	// Given are the addresses that the caller started from.
	Given []string

	mu    sync.Mutex
	group uint64
	seats []string
	// names has the seat that last answered at each address, which may be another name for it.
	names map[string]string
	// claim is the most of the given addresses that the group has been seen to hold.
	claim int
}

// Hear takes the word of the node at addr, unless that is a stranger. Another group is
// heard at a seat of this one, which is how it looks when it is overridden or made anew.
// The first to speak may be the stranger, so one with a better claim is heard anywhere.
func (r *Roster) Hear(addr string, w Word) error {
	if w.Group == 0 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	claim := 0
	for _, given := range r.Given {
		if given == addr || slices.Contains(w.Voters, given) {
			claim++
		}
	}
	if w.Group != r.group {
		if r.group != 0 && claim <= r.claim && !r.seatedLocked(addr) {
			return ErrStranger
		}
		if r.group != 0 && w.Leader == "" { // It may be of a history that was given up.
			return nil
		}
		r.group, r.seats, r.names, r.claim = w.Group, w.Voters, map[string]string{}, 0
	}
	if r.names[addr], r.claim = w.Self, max(r.claim, claim); w.Leader == w.Self { // A follower's voters may be old.
		r.seats = w.Voters
	}
	return nil
}

func (r *Roster) seatedLocked(addr string) bool {
	return slices.Contains(r.seats, addr) || slices.Contains(r.seats, r.names[addr])
}

// Vet returns nil if addr may be sent a call. Ask must get a node's word and pass it to Hear.
func (r *Roster) Vet(addr string, ask func(addr string) error) error {
	r.mu.Lock()
	seated := r.seatedLocked(addr)
	r.mu.Unlock()
	if seated {
		return nil
	}
	if err := ask(addr); err != nil || !r.poll(ask) {
		return err
	}
	return ask(addr)
}

// poll asks all the given addresses, if they may hold a group with a better claim, and reports whether it did.
func (r *Roster) poll(ask func(addr string) error) bool {
	r.mu.Lock()
	inDoubt := r.group != 0 && 2*r.claim < len(r.Given)
	r.mu.Unlock()
	if inDoubt {
		AskAll(r.Given, ask)
	}
	return inDoubt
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
