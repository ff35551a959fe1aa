package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const tableSuffix, optionsPrefix = ".sst", "OPTIONS-"

// retryPause keeps a failed database from filling a core until it is closed: pebble tries a failed flush again at once.
const retryPause = 10 * time.Millisecond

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
		if g.failed.Err() != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			return g.err()
		}
		return nil
	}))
	return g
}

func (g *guard) err() error { return context.Cause(g.failed) }

// explain returns why an operation failed. After a hidden error, what pebble finds missing is no damage.
func (g *guard) explain(err error) error { return cmp.Or(g.err(), markDamage(err)) }

// protect sets the options that route pebble's I/O and errors through g.
func (g *guard) protect(o *pebble.Options) {
	o.FS, o.Logger = g, g
	// The Raft log is the write-ahead log. Pebble's own would double the writes,
	// and panics when it cannot rotate.
	o.DisableWAL = true
	// A stalled write waits for a flush, which never comes on a failed disk. The
	// writer bounds unflushed data itself.
	o.MemTableStopWritesThreshold, o.L0StopWritesThreshold = 1<<20, 1<<20
	o.EventListener = &pebble.EventListener{
		BackgroundError: func(err error) {
			if !errors.Is(err, pebble.ErrCancelledCompaction) && !errors.Is(err, context.Canceled) {
				g.fail(markDamage(err))
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) { g.fail(fmt.Errorf("%w: %w", ErrDamaged, info.Details)) },
	}
}

// Create hides the errors of every file but a table, whose failure pebble handles.
// A failed manifest write leaves its memory inconsistent, and an Open that fails
// late leaves compactions running on a half-closed database.
func (g *guard) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := g.FS.Create(name, category)
	if strings.HasSuffix(name, tableSuffix) {
		if g.failed.Err() != nil {
			time.Sleep(retryPause)
		}
		return file, err
	}
	if err != nil {
		g.fail(err)
		return vfs.NewMem().Create("nowhere", category)
	}
	return infallible{file, g}, nil
}

func (g *guard) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return openChecked(g.FS, name, opts...)
}

// Rename hides its errors, as Create does. Pebble never renames a table.
func (g *guard) Rename(oldname, newname string) error {
	return g.hide(g.FS.Rename(oldname, newname))
}

// List hides its errors, as Create does: Open lists the folder once more after it has started compactions.
// Whatever pebble makes of an empty list cannot reach the disk.
func (g *guard) List(dir string) ([]string, error) {
	names, err := g.FS.List(dir)
	return names, g.hide(err)
}

func (g *guard) hide(err error) error {
	if err != nil {
		g.fail(err)
	}
	return nil
}

// OpenDir hides a directory's sync errors, on which pebble panics.
func (g *guard) OpenDir(name string) (vfs.File, error) {
	dir, err := g.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return infallible{dir, g}, nil
}

// infallible reports its errors to the guard, and success to pebble. So whoever
// relies on something being durable must ask the guard afterwards.
type infallible struct {
	vfs.File
	guard *guard
}

func (f infallible) Write(p []byte) (int, error) {
	_, err := f.File.Write(p)
	return len(p), f.guard.hide(err)
}

func (f infallible) Sync() error     { return f.guard.hide(f.File.Sync()) }
func (f infallible) SyncData() error { return f.guard.hide(f.File.SyncData()) }
func (f infallible) Close() error    { return f.guard.hide(f.File.Close()) }

// Fatalf is left with pebble's broken invariants, after which nothing is safe.
func (g *guard) Fatalf(format string, args ...any) { panic("pebble: " + fmt.Sprintf(format, args...)) }

func (g *guard) Errorf(format string, args ...any) {
	if g.failed.Err() == nil {
		g.log.Warn("pebble: " + fmt.Sprintf(format, args...))
	}
}

func (g *guard) Infof(string, ...any) {}
