package raftlog

import (
	"cmp"
	"slices"
)

// Position names a log entry.
type Position struct{ Term, Index uint64 }

// Compare orders logs by their last entries, as Raft does when it votes.
func (p Position) Compare(q Position) int {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index))
}

// Terms knows the term of every entry of a log, in memory that grows only with
// the number of terms. It is not safe for concurrent use.
type Terms struct {
	starts []Position // the first known entry of each term, ascending; never empty
	last   uint64
}

// NewTerms describes a log that holds nothing after base.
func NewTerms(base Position) Terms { return Terms{starts: []Position{base}, last: base.Index} }

// Last returns the end of the log.
func (t *Terms) Last() Position { return Position{t.starts[len(t.starts)-1].Term, t.last} }

// At returns the term of an entry, if it is known.
func (t *Terms) At(index uint64) (uint64, bool) {
	n := t.startsBefore(index + 1)
	if n == 0 || index > t.last {
		return 0, false
	}
	return t.starts[n-1].Term, true
}

// Put makes p the last entry. p must follow a known entry.
func (t *Terms) Put(p Position) {
	t.starts, t.last = t.starts[:t.startsBefore(p.Index)], p.Index
	if len(t.starts) == 0 || t.starts[len(t.starts)-1].Term != p.Term {
		t.starts = append(t.starts, p)
	}
}

func (t *Terms) startsBefore(index uint64) int {
	n, _ := slices.BinarySearchFunc(t.starts, index, func(p Position, i uint64) int { return cmp.Compare(p.Index, i) })
	return n
}
