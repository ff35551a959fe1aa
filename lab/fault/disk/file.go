package disk

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// file is an open file or folder.
type file struct {
	vfs.File
	fs       *FS
	name     string
	writable bool
	written  atomic.Int64

	mu   sync.Mutex // taken before fs.frozen
	mark *mark      // nil if nothing can be unsynced
}

func (f *file) Write(p []byte) (int, error) {
	if !f.writable {
		return f.WriteAt(p, 0)
	}
	if err := f.fs.space("write", f.name); err != nil {
		return 0, err
	}
	n, err := f.File.Write(p)
	f.written.Add(int64(n))
	return n, err
}

func (f *file) WriteAt([]byte, int64) (int, error) {
	return 0, &fs.PathError{Op: "overwrite", Path: f.name, Err: errors.ErrUnsupported}
}

func (f *file) Preallocate(offset, length int64) error {
	if err := f.fs.space("preallocate", f.name); err != nil {
		return err
	}
	return f.File.Preallocate(offset, length)
}

func (f *file) Sync() error { return f.sync(f.File.Sync) }

func (f *file) SyncData() error { return f.sync(f.File.SyncData) }

// SyncTo only starts write-back, so it promises nothing.
func (f *file) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *file) sync(real func() error) error {
	covered := f.written.Load()
	time.Sleep(time.Duration(f.fs.syncDelay.Load()))
	if err := real(); err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.mark == nil || covered <= f.mark.synced {
		return nil
	}
	return f.fs.change(func() error { return f.mark.advance(covered) })
}

func (f *file) Close() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	err := f.File.Close()
	if m := f.mark; m != nil && m.synced == f.written.Load() {
		f.mark = nil
		err = errors.Join(err, f.fs.change(func() error { return os.Remove(m.path()) }))
	}
	return err
}
