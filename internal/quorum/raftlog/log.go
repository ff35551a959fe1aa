// Package raftlog stores a Raft log and hard state in append-only segment files.
//
// Every write is one checksummed frame and one sync, so it is atomic, and every
// disk error reaches the caller. After an error the Log must be closed and
// opened again.
package raftlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// cacheBytes is how much of the newest log stays in memory.
const cacheBytes = 32 << 20

// HardState is what a node must remember besides its entries.
type HardState struct{ Term, Vote, Commit uint64 }

// Log is a durable Raft log. Append, Restart, Seal, Compact and Close belong to one
// goroutine. The other methods may be called from any, and never wait for a sync.
type Log struct {
	fs          vfs.FS
	dir         string
	segmentSize int64

	segments []*segment // oldest first; the last is being written
	file     vfs.File
	buf      []byte

	mu     sync.Mutex
	hard   HardState
	terms  Terms
	base   uint64   // the entry before the first one held
	places []*place // places[i] holds entry base+1+i
	cached []*place // those with a frame in memory, oldest first
	inRAM  int
	reread *place // the latest whose frame was read back from disk
}

// place is where a frame lies.
type place struct {
	path   string
	offset int64
	size   int
	frame  *pb.QuorumFrame // nil once it has left the cache
}

// HardState returns what was last saved.
func (l *Log) HardState() HardState {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.hard
}

// Base returns the index before the first entry held.
func (l *Log) Base() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.base
}

// Last returns the end of the log.
func (l *Log) Last() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.terms.Last()
}

// Terms returns a copy of the entries' terms.
func (l *Log) Terms() Terms {
	l.mu.Lock()
	defer l.mu.Unlock()
	return Terms{slices.Clone(l.terms.starts), l.terms.last}
}

// Term implements raft.Storage's method.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if index < l.base {
		return 0, raft.ErrCompacted
	}
	term, ok := l.terms.At(index)
	if !ok {
		return 0, raft.ErrUnavailable
	}
	return term, nil
}

// Entries implements raft.Storage's method. Any error but raft's own is the disk's.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lo <= l.base {
		return nil, raft.ErrCompacted
	}
	if hi > l.terms.last+1 {
		return nil, raft.ErrUnavailable
	}
	const overhead = 32 // at least an encoded entry's size beyond its data
	var entries []*raftpb.Entry
	ahead := readAhead{fs: l.fs, most: maxSize}
	for index, size := lo, uint64(0); index < hi; index++ {
		frame, err := l.frameLocked(&ahead, l.places[index-l.base-1:hi-l.base-1])
		if err != nil {
			return nil, err
		}
		entry := entryOf(frame, index)
		if size += uint64(len(entry.Data)) + overhead; size > maxSize && index > lo {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// frameLocked returns the frame at the first of the places that are wanted.
func (l *Log) frameLocked(ahead *readAhead, wanted []*place) (*pb.QuorumFrame, error) {
	p := wanted[0]
	if p.frame != nil {
		return p.frame, nil
	}
	data, err := ahead.read(wanted)
	if err != nil {
		return nil, err
	}
	frame := new(pb.QuorumFrame)
	if _, whole := ReadFrame(data, frame); !whole {
		return nil, fmt.Errorf("%s: %w: bad checksum at byte %d", p.path, ErrCorrupt, p.offset)
	}
	if l.reread != nil {
		l.reread.frame = nil
	}
	p.frame, l.reread = frame, p
	return frame, nil
}

// Append saves hard and entries, which replace any from their first index on.
// A change of Commit alone is not written: Raft learns it again.
func (l *Log) Append(hard HardState, entries []*raftpb.Entry) error {
	prev := l.Last()
	if len(entries) > 0 {
		prev.Index = entries[0].GetIndex() - 1
		var err error
		if prev.Term, err = l.Term(prev.Index); err != nil {
			return fmt.Errorf("append after entry %d: %w", prev.Index, err)
		}
	} else if saved := l.HardState(); saved.Term == hard.Term && saved.Vote == hard.Vote {
		return nil
	}
	frame := newFrame(hard, prev)
	for _, e := range entries {
		frame.Entries = append(frame.Entries, &pb.QuorumEntry{Term: e.GetTerm(), Type: int32(e.GetType()), Data: e.Data})
	}
	return l.write(frame, l.newest().size >= l.segmentSize)
}

// Restart drops every entry and continues after base, which a durable snapshot must cover.
func (l *Log) Restart(hard HardState, base Position) error {
	frame := newFrame(hard, base)
	frame.Restart = true
	if err := l.write(frame, true); err != nil {
		return err
	}
	return l.Compact(0, 0)
}

// Seal starts a new segment, so that Compact can delete all that has been written.
func (l *Log) Seal() error { return l.write(newFrame(l.HardState(), l.Last()), true) }

func newFrame(hard HardState, prev Position) *pb.QuorumFrame {
	return &pb.QuorumFrame{Term: hard.Term, Vote: hard.Vote, Commit: hard.Commit, PrevIndex: prev.Index, PrevTerm: prev.Term}
}

func (l *Log) write(frame *pb.QuorumFrame, newSegment bool) (err error) {
	if newSegment {
		if err := l.roll(); err != nil {
			return err
		}
	}
	if l.buf, err = AppendFrame(l.buf[:0], frame); err != nil {
		return err
	}
	if _, err := l.file.Write(l.buf); err != nil {
		return err
	}
	if err := l.file.SyncData(); err != nil {
		return err
	}
	return l.index(frame, l.newest().size, len(l.buf))
}

// index makes a durable frame of the newest segment visible.
func (l *Log) index(f *pb.QuorumFrame, offset int64, size int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	prev := Position{f.PrevTerm, f.PrevIndex}
	// A frame that reaches below base overwrote entries whose segments are now gone.
	if f.Restart || l.terms.starts == nil || prev.Index < l.base {
		l.terms, l.base, l.places = NewTerms(prev), prev.Index, nil
		for _, s := range l.segments {
			s.highest = 0
		}
	}
	if term, ok := l.terms.At(prev.Index); !ok || term != prev.Term {
		return fmt.Errorf("%w: entry %d of term %d is missing", ErrCorrupt, prev.Index, prev.Term)
	}
	newest := l.newest()
	p := &place{path: newest.path, offset: offset, size: size, frame: f}
	l.hard, l.places = HardState{f.Term, f.Vote, f.Commit}, l.places[:prev.Index-l.base]
	l.terms.Put(prev)
	for i, e := range f.Entries {
		l.terms.Put(Position{e.Term, prev.Index + 1 + uint64(i)})
		l.places = append(l.places, p)
	}
	newest.size, newest.highest = offset+int64(size), max(newest.highest, l.terms.last)

	l.cached, l.inRAM = append(l.cached, p), l.inRAM+size
	for limit := min(cacheBytes, 2*int(l.segmentSize)); l.inRAM > limit; l.cached = l.cached[1:] {
		l.cached[0].frame, l.inRAM = nil, l.inRAM-l.cached[0].size
	}
	return nil
}

// Compact deletes the oldest segments that hold nothing above index, for as long
// as keepBytes of log remain.
func (l *Log) Compact(index uint64, keepBytes int64) error {
	var total int64
	for _, s := range l.segments {
		total += s.size
	}
	for len(l.segments) > 1 {
		oldest := l.segments[0]
		if total -= oldest.size; oldest.highest > index || total < keepBytes {
			break
		}
		l.mu.Lock()
		if oldest.highest > l.base {
			l.places, l.base = l.places[oldest.highest-l.base:], oldest.highest
		}
		l.mu.Unlock()
		// One sync each, so that a crash cannot leave a hole.
		if err := errors.Join(l.fs.Remove(oldest.path), SyncDir(l.fs, l.dir)); err != nil {
			return err
		}
		l.segments = l.segments[1:]
	}
	return nil
}

// Close releases the open segment. Everything appended is already synced.
func (l *Log) Close() error {
	if l.file == nil {
		return nil
	}
	file := l.file
	l.file = nil
	return file.Close()
}
