package quorum

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A disk may sync quickly and still keep a leader from answering: its reads, or its flushes, can hang alone.

// lags says for how many ticks a replica has waited for one entry to be applied, and for one read of a file.
type lags struct {
	applying, reading int
	released, applied uint64 // The last entries that were given to the state machine, and that it has finished.
}

func (l *lags) tick(applied uint64, readsEnded bool) {
	if l.applying++; applied > l.applied || applied >= l.released {
		l.applying, l.applied = 0, applied
	}
	if l.reading++; readsEnded {
		l.reading = 0
	}
}

// readWatch counts the reads that are under way, in two generations, so that a stream of quick ones hides no hung one.
type readWatch struct {
	generation atomic.Uint32
	open       [2]atomic.Int64
}

// turn starts a new generation if the reads of the one before this have ended, and reports whether they have.
func (w *readWatch) turn() bool {
	next := 1 - w.generation.Load()
	if w.open[next].Load() > 0 {
		return false
	}
	w.generation.Store(next)
	return true
}

type watchedFS struct {
	vfs.FS
	watch *readWatch
}

func (fs watchedFS) Unwrap() vfs.FS { return fs.FS }

func (fs watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return watchedFile{file, fs.watch}, nil
}

type watchedFile struct {
	vfs.File
	watch *readWatch
}

func (f watchedFile) ReadAt(p []byte, offset int64) (int, error) {
	open := &f.watch.open[f.watch.generation.Load()]
	open.Add(1)
	defer open.Add(-1)
	return f.File.ReadAt(p, offset)
}
