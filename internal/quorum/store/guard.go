package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// guard turns the disk errors that pebble answers by ending the process into a
// crash of the database alone. After the first, nothing more reaches the disk, so
// the files are as a crash would have left them, and pebble can be closed and
// opened again.
type guard struct {
	vfs.FS
	log *slog.Logger

	failed context.Context // ends at the first error, which is its cause
	fail   context.CancelCauseFunc
}

func newGuard(fs vfs.FS, log *slog.Logger) *guard {
	g := &guard{log: log}
	g.failed, g.fail = context.WithCancelCause(context.Background())
	g.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if g.failed.Err() != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			return g.err()
		}
		return nil
	}))
	return g
}

func (g *guard) err() error { return context.Cause(g.failed) }

// protect sets the options that route pebble's I/O and errors through g.
func (g *guard) protect(o *pebble.Options) {
	o.FS, o.Logger = g, g
	// The Raft log is the write-ahead log. Pebble's own would double the writes,
	// and panics when it cannot rotate.
	o.DisableWAL = true
	// A stalled write waits for a flush, which never comes on a failed disk. The
	// writer bounds unflushed data itself.
	o.MemTableStopWritesThreshold, o.L0StopWritesThreshold = 1<<20, 1<<20
	o.AddEventListener(pebble.EventListener{
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, context.Canceled) {
				g.fail(err)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) { g.fail(info.Details) },
	})
}

// OpenDir hides a directory's sync errors from pebble, which panics on them.
func (g *guard) OpenDir(name string) (vfs.File, error) {
	dir, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedDir{dir, g}, nil
}

type guardedDir struct {
	vfs.File
	guard *guard
}

func (d guardedDir) Sync() error {
	if err := d.File.Sync(); err != nil {
		d.guard.fail(err)
	}
	return nil
}

// Fatalf returns, after which pebble hands the error to its caller.
func (g *guard) Fatalf(format string, args ...any) { g.fail(fmt.Errorf(format, args...)) }

func (g *guard) Errorf(format string, args ...any) {
	if g.failed.Err() == nil {
		g.log.Warn("pebble: " + fmt.Sprintf(format, args...))
	}
}

func (g *guard) Infof(string, ...any) {}
