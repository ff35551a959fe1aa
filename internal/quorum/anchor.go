package quorum

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
)

// The log and the database reach their files by path, and mounting or unmounting a disk changes where a
// path leads. So a node leaves a mark in the folder that it has locked, and uses no path without seeing
// that very file: a copy of the folder has its name too.

// errMoved is an error of the system, so that it is not taken for damage.
var errMoved = fmt.Errorf("the path no longer leads to the folder that was opened: %w", syscall.ESTALE)

// anchor ties a node to one folder at a time. Only check may be called concurrently.
type anchor struct {
	fs  vfs.FS
	dir string

	lock  io.Closer // nil while the disk is failing
	mount string    // where the folder's disk was mounted, if not at the root
	mark  atomic.Pointer[mark]
}

// mark is a file that only one folder has.
type mark struct {
	path string
	info fs.FileInfo // nil on a disk in memory
	// missed stays set if the folder comes back, since whatever failed meanwhile says nothing about its files.
	missed atomic.Bool
}

// guarded returns the file system that refuses paths while they lead to another folder.
func (a *anchor) guarded() vfs.FS {
	return errorfs.Wrap(a.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpCreate, errorfs.OpLink, errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpRemove,
			errorfs.OpRemoveAll, errorfs.OpRename, errorfs.OpReuseForWrite, errorfs.OpMkdirAll, errorfs.OpList, errorfs.OpStat:
			return a.check()
		default:
			return nil
		}
	}))
}

// check leaves the disk's other errors to whatever uses it.
func (a *anchor) check() error {
	m := a.mark.Load()
	if m == nil {
		return nil
	}
	if a.away(m) {
		m.missed.Store(true)
	}
	if m.missed.Load() {
		return errMoved
	}
	return nil
}

// away says whether the path leads, just now, to another folder than m's.
func (a *anchor) away(m *mark) bool {
	if m.info == nil {
		_, err := a.fs.Stat(m.path)
		return errors.Is(err, fs.ErrNotExist)
	}
	info, err := os.Stat(m.path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, m.info)
}

// claim locks the folder that the path leads to, and makes it if need be. Unless it may change folders, that must be the marked one.
func (a *anchor) claim(mayChange bool) error {
	if a.lock != nil && a.check() == nil {
		return nil
	}
	_ = a.release() // The lock ends with its file either way.
	// A bare mount point is no new disk.
	if a.mount != "" && !isMountPoint(a.fs, a.mount) {
		return fmt.Errorf("no disk is mounted at %s; mount one, or restart the node to do without", a.mount)
	}
	if mayChange {
		if err := raftlog.MakeDir(a.fs, a.dir); err != nil {
			return err
		}
	} else if m := a.mark.Load(); m != nil && a.away(m) {
		return fmt.Errorf("%s is not the folder that was opened; bring that back, or restart the node to use this one", a.dir)
	}
	lock, err := a.fs.Lock(a.fs.PathJoin(a.dir, lockFile))
	if err != nil {
		return fmt.Errorf("cannot lock %s, which another process may be using: %w", a.dir, err)
	}
	a.lock, a.mount = lock, mountPoint(a.fs, a.dir)
	return nil
}

// settle marks the claimed folder, and says whether it may be another than the last one.
func (a *anchor) settle() (another bool, err error) {
	if a.mark.Load() != nil && a.check() == nil {
		return false, nil
	}
	m := &mark{path: a.fs.PathJoin(a.dir, fmt.Sprintf("%s%016x", markPrefix, randomID()))}
	if err := a.leave(m.path); err != nil {
		return false, err
	}
	if m.info, err = os.Stat(m.path); err != nil && vfs.Root(a.fs) == vfs.Default {
		return false, err
	}
	a.mark.Store(m)
	return true, nil
}

// leave renames the folder's earlier mark if it has one, which takes no room.
func (a *anchor) leave(mark string) error {
	names, err := a.fs.List(a.dir)
	if err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasPrefix(name, markPrefix) {
			return a.fs.Rename(a.fs.PathJoin(a.dir, name), mark)
		}
	}
	return raftlog.WriteFile(a.fs, mark, nil)
}

func (a *anchor) release() error { return closeOnce(&a.lock) }

// mountPoint returns the nearest one at or above dir, or "".
func mountPoint(disk vfs.FS, dir string) string {
	if target, err := filepath.EvalSymlinks(dir); err == nil { // It fails on a disk in memory.
		dir = target
	}
	for ; dir != disk.PathDir(dir); dir = disk.PathDir(dir) {
		if isMountPoint(disk, dir) {
			return dir
		}
	}
	return ""
}

func isMountPoint(disk vfs.FS, dir string) bool {
	here, err := disk.Stat(dir)
	if err != nil {
		return false
	}
	above, err := disk.Stat(disk.PathDir(dir))
	return err == nil && (here.DeviceID() != above.DeviceID() || vfs.Root(disk) == vfs.Default && isMountRoot(dir))
}

// FS returns the node's file system, which refuses every path while Dir leads to another folder than the node's.
func (n *Node) FS() vfs.FS { return n.cfg.FS }

// watchLoop ends a session whose folder has been hidden or taken away, though it may open no file for a long time.
func (n *Node) watchLoop() {
	for n.sleep(n.closing, retryTicks) {
		if s := n.latest(); s.folder != nil {
			if err := n.anchor.check(); err != nil {
				s.end(err)
			}
		}
	}
}
