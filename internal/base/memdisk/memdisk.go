// Package memdisk lets a test copy a disk in memory while a node uses it.
//
// Three of vfs.MemFS's methods take its read lock twice, and deadlock with a copy that comes between.
package memdisk

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var copying sync.RWMutex

// Image returns the disk as a power loss would leave it now. Whoever uses the disk meanwhile must do so through InUse.
func Image(disk *vfs.MemFS) *vfs.MemFS {
	copying.Lock()
	defer copying.Unlock()
	return disk.CrashClone(vfs.CrashCloneCfg{})
}

// InUse is a disk that Image may copy at any time.
type InUse struct{ vfs.FS }

// Link implements vfs.FS.
func (d InUse) Link(oldname, newname string) error {
	copying.RLock()
	defer copying.RUnlock()
	return d.FS.Link(oldname, newname)
}

// Lock implements vfs.FS.
func (d InUse) Lock(name string) (io.Closer, error) {
	copying.RLock()
	defer copying.RUnlock()
	return d.FS.Lock(name)
}

// ReuseForWrite implements vfs.FS.
func (d InUse) ReuseForWrite(oldname, newname string, category vfs.DiskWriteCategory) (vfs.File, error) {
	copying.RLock()
	defer copying.RUnlock()
	return d.FS.ReuseForWrite(oldname, newname, category)
}
