// Package roster lets the callers of a Raft group tell its nodes from another cluster's.
// An address may be used again once its seat has moved, and flags name it for long after.
package roster

import (
	"errors"
	"slices"
	"sync"
)

// ErrStranger is why a node is passed over.
var ErrStranger = errors.New("it belongs to another cluster; take it out of the list of addresses")

// Word is what a node says of its group.
type Word struct {
	// Group is 0 if the node has no seat, or is of the release 48a21cb or earlier.
	Group  uint64
	Voters []string
	Leads  bool
}

// Roster is the group that a caller follows. It is safe for concurrent use.
type Roster struct {
	// Given are the addresses that the caller started from.
	Given []string

	mu    sync.Mutex
	group uint64
	seats []string
}

// Seated reports whether whoever answers at addr speaks for the group. A group
// takes a new id when it is overridden or made anew, and keeps its seats.
func (r *Roster) Seated(addr string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.seats, addr)
}

// Hear takes the word of the node at addr, unless that is a stranger. The first to
// speak may be one, so a group that seats most of the given addresses is always heard.
func (r *Roster) Hear(addr string, w Word) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	unseated := slices.DeleteFunc(slices.Clone(r.Given), func(a string) bool { return slices.Contains(w.Voters, a) })
	switch {
	case w.Group == 0:
	case r.group != 0 && r.group != w.Group && !slices.Contains(r.seats, addr) && 2*len(unseated) >= len(r.Given):
		return ErrStranger
	case w.Leads || r.group == 0: // A follower's voters may be old.
		r.group, r.seats = w.Group, append(slices.Clone(w.Voters), addr)
	}
	return nil
}
