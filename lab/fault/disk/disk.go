// Package disk is a file system for the lab's real processes, on which a power
// loss drops unsynced writes and a plain kill keeps them.
//
// Data goes to real files and syncs are real. Each file that may hold unsynced
// data also has a hard link, in a hidden folder, whose name says how much of it is
// synced. Those marks outlive a killed process, and [PowerLoss] cuts the files back
// to them. Creating, renaming and removing count as durable at once.
//
// Files are written once, front to back, as logs and pebble's tables are. Any
// other write is refused.
package disk

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a vfs.FS for the files under one folder. It is safe for concurrent use.
type FS struct {
	vfs.FS
	dir string

	syncDelay atomic.Int64
	full      atomic.Bool
	// frozen is read-locked to change a name or a mark, and locked to copy the folder.
	frozen sync.RWMutex
}

// Open returns the file system of the node whose data is all in dir, which it creates if need be.
func Open(dir string) (*FS, error) {
	if err := os.MkdirAll(marksDir(dir), 0o700); err != nil {
		return nil, err
	}
	return &FS{FS: vfs.Default, dir: dir}, nil
}

// SetSyncDelay adds d to every sync from now on.
func (f *FS) SetSyncDelay(d time.Duration) { f.syncDelay.Store(int64(d)) }

// SetFull makes writes fail with ENOSPC and free space read zero, or ends that.
func (f *FS) SetFull(full bool) { f.full.Store(full) }

func (f *FS) space(op, path string) error {
	if f.full.Load() {
		return &fs.PathError{Op: op, Path: path, Err: syscall.ENOSPC}
	}
	return nil
}

// change runs an operation that a copy must see whole or not at all.
func (f *FS) change(op func() error) error {
	f.frozen.RLock()
	defer f.frozen.RUnlock()
	return op()
}

// Create implements vfs.FS.
func (f *FS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.space("create", name); err != nil {
		return nil, err
	}
	created := &file{fs: f, name: name, writable: true}
	err := f.change(func() (err error) {
		// vfs.Default unlinks an old file rather than truncating it, so copies are safe.
		if created.File, err = f.FS.Create(name, category); err != nil {
			return err
		}
		if created.mark, err = newMark(f.dir, name); err != nil {
			return errors.Join(err, created.File.Close())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return created, nil
}

// ReuseForWrite implements vfs.FS, without the reuse.
func (f *FS) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := f.Remove(oldname); err != nil {
		return nil, err
	}
	return f.Create(newname, category)
}

// OpenReadWrite implements vfs.FS. The file can be read and synced, but not written.
func (f *FS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	info, err := os.Stat(name)
	if err != nil {
		return nil, err
	}
	marks, err := readMarks(f.dir)
	if err != nil {
		return nil, err
	}
	opened, err := f.FS.OpenReadWrite(name, category, opts...)
	if err != nil {
		return nil, err
	}
	reopened := &file{File: opened, fs: f, name: name, mark: markOf(marks, info)}
	reopened.written.Store(info.Size())
	return reopened, nil
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(name string) (vfs.File, error) {
	dir, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &file{File: dir, fs: f, name: name}, nil
}

// Link implements vfs.FS.
func (f *FS) Link(oldname, newname string) error {
	if err := f.space("link", newname); err != nil {
		return err
	}
	return f.change(func() error { return f.FS.Link(oldname, newname) })
}

// Remove implements vfs.FS.
func (f *FS) Remove(name string) error { return f.change(func() error { return f.FS.Remove(name) }) }

// RemoveAll implements vfs.FS.
func (f *FS) RemoveAll(name string) error {
	return f.change(func() error { return f.FS.RemoveAll(name) })
}

// Rename implements vfs.FS.
func (f *FS) Rename(oldname, newname string) error {
	return f.change(func() error { return f.FS.Rename(oldname, newname) })
}

// GetDiskUsage implements vfs.FS.
func (f *FS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := f.FS.GetDiskUsage(path)
	if f.full.Load() {
		usage.AvailBytes, usage.UsedBytes = 0, usage.TotalBytes
	}
	return usage, err
}

// Unwrap implements vfs.FS.
func (f *FS) Unwrap() vfs.FS { return f.FS }
