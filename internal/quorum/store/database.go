package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ErrReplaced ends a read when its database is closed or a snapshot replaces it.
var ErrReplaced = errors.New("the database was closed or replaced")

// ErrDamaged marks a database whose files are not as they were written.
var ErrDamaged = fmt.Errorf("the database's %w", raftlog.ErrCorrupt)

// markDamage adds ErrDamaged to an error from reading a database, if it is one.
func markDamage(err error) error {
	if !errors.Is(err, ErrDamaged) && (pebble.IsCorruptionError(err) || record.IsInvalidRecord(err) || errors.Is(err, fs.ErrNotExist) || Unreadable(err)) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return err
}

// Unreadable says whether the disk failed to read a file, which may or may not last.
func Unreadable(err error) bool {
	var failed *fs.PathError
	return errors.As(err, &failed) && failed.Op == "read"
}

// blameFiles is markDamage for opening a database or a table, which only the system or the files can make fail.
func blameFiles(err error) error {
	if err == nil || errors.As(err, new(syscall.Errno)) || errors.Is(err, context.Canceled) {
		return markDamage(err)
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

var appliedKey = []byte("\x00applied")

// database is one open pebble folder, which closes only when its users are done.
type database struct {
	DB    *pebble.DB // not embedded, or every importer would compile a wrapper for each of its methods
	dir   string
	guard *guard

	closing context.Context
	close   context.CancelCauseFunc
	entry   sync.RWMutex // keeps a new user and the start of closing apart
	users   sync.WaitGroup
}

func (c Config) options() *pebble.Options {
	o := &pebble.Options{FormatMajorVersion: pebble.FormatColumnarBlocks, DisableAutomaticCompactions: c.noCompactions}
	if c.Tune != nil {
		c.Tune(o)
	}
	return o
}

func (c Config) openDatabase(dir string) (*database, error) {
	if err := prepare(c.FS, dir); err != nil {
		return nil, err
	}
	d := &database{dir: dir, guard: newGuard(c.FS, c.Logger)}
	options := c.options()
	d.guard.protect(options)
	var err error
	if d.DB, err = pebble.Open(dir, options); err != nil {
		return nil, fmt.Errorf("%s: %w", dir, d.guard.explain(blameFiles(err)))
	}
	if err := d.guard.err(); err != nil {
		return nil, errors.Join(err, d.DB.Close())
	}
	d.closing, d.close = context.WithCancelCause(d.guard.failed)
	return d, nil
}

// prepare makes durable the manifests that a killed process left in the page cache, before pebble deletes tables, or we delete
// log, on their word. It deletes pebble's note of its options, which holds no data and has no checksum, but can fail an Open.
func prepare(fs vfs.FS, dir string) error {
	names, err := raftlog.MakeAndList(fs, dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, optionsPrefix) {
			_ = fs.Remove(fs.PathJoin(dir, name)) // If it stays, it is most likely sound.
		}
		if !strings.HasPrefix(name, "MANIFEST-") {
			continue
		}
		file, err := fs.OpenReadWrite(fs.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return raftlog.SyncDir(fs, dir)
}

// use keeps the database open while f runs, and ends f's context if it must close.
func (d *database) use(ctx context.Context, f func(context.Context) error) error {
	if err := d.enter(); err != nil {
		return err
	}
	defer d.users.Done()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(d.closing, func() { cancel(context.Cause(d.closing)) })()
	return f(ctx)
}

func (d *database) enter() error {
	d.entry.RLock()
	defer d.entry.RUnlock()
	err := context.Cause(d.closing)
	if err == nil {
		d.users.Add(1)
	}
	return err
}

// shut closes the database without flushing it.
func (d *database) shut() error {
	d.entry.Lock()
	d.close(ErrReplaced)
	d.entry.Unlock()
	d.users.Wait()
	return d.DB.Close()
}

// flush returns once everything committed so far is durable.
func (d *database) flush(ctx context.Context) error {
	done, err := d.DB.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
		return d.guard.err() // a hidden error may have spoiled it
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// applied returns the database's position in the log, which is zero if it is new.
func (d *database) applied() (*pb.QuorumApplied, error) {
	applied := new(pb.QuorumApplied)
	value, closer, err := d.DB.Get(appliedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return applied, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return applied, proto.Unmarshal(value, applied)
}
