package quorum

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
)

// mountedDisk shows /node on a device of its own while it is mounted.
type mountedDisk struct {
	vfs.FS
	mounted *atomic.Bool
}

func (d mountedDisk) Stat(name string) (vfs.FileInfo, error) {
	info, err := d.FS.Stat(name)
	if err == nil && name == "/node" && d.mounted.Load() {
		return vfs.Default.Stat(".")
	}
	return info, err
}

func TestNodesWaitForDisksThatAreUnmounted(t *testing.T) {
	t.Parallel()
	if must(vfs.Default.Stat(".")).DeviceID() == (vfs.DeviceID{}) {
		t.Skip("this system does not name devices")
	}
	var mounted atomic.Bool
	mounted.Store(true)
	c := startCluster(t, 3, func(cfg *Config) { cfg.FS = mountedDisk{cfg.FS, &mounted} })
	c.write(5)
	away := c.except(c.leader())
	mounted.Store(false)
	for _, h := range away {
		must(0, h.disk.Rename("/node", "/away"))
		c.eventually("it misses its disk", func() bool { return h.says("no disk is mounted at /node") })
	}
	for _, h := range away {
		if _, err := h.disk.Stat("/node"); err == nil {
			t.Fatal("a folder was made on the bare mount point")
		}
		must(0, h.disk.Rename("/away", "/node"))
	}
	mounted.Store(true)
	c.verify()
}

func TestNodesTakeUpFoldersThatAreMountedOverEmptyOnes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.write(5)
	away := c.except(c.leader())
	kill(away...)
	for _, h := range away {
		must(0, h.disk.Rename("/node", "/away"))
	}
	start(away...)
	for _, h := range away {
		c.eventually("it asks to join", func() bool { return h.state() == "joining" })
	}
	for _, h := range away {
		must(0, h.disk.Rename("/away", "/node"))
	}
	c.verify()
}

func TestNoPathIsUsedInAnotherFolder(t *testing.T) {
	disk := vfs.NewMem()
	a := &anchor{fs: disk, dir: "/node"}
	must(0, a.claim(true))
	must(a.settle())
	must(0, disk.Rename("/node", "/hidden"))
	for _, err := range []error{raftlog.MakeDir(a.guarded(), "/node/spare"), raftlog.WriteFile(a.guarded(), "/node/scratch", nil)} {
		if !errors.Is(err, errMoved) {
			t.Errorf("a write ends with %v", err)
		}
	}
	if names := strings.Join(must(disk.List("/")), " "); names != "hidden" {
		t.Errorf("the disk has %s", names)
	}
}
