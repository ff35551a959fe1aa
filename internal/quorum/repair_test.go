package quorum

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/quorum/store"
)

// shed flushes the database and cuts all of the log that it covers.
func (h *host) shed() {
	h.c.eventually("the log is cut", func() bool {
		r, _, err := h.node().running()
		return err == nil && h.node().ShedLog(h.c.ctx()) == nil && r.folder.log.Base() > founding
	})
}

// writeLarge adds a value of 400 KiB that does not compress.
func (c *cluster) writeLarge() {
	c.eventually("a large value is acknowledged", func() bool {
		noise := make([]byte, 400<<10)
		must(rand.NewChaCha8([32]byte{}).Read(noise))
		c.history.locked(func() { c.history.lastValue++; binary.BigEndian.PutUint64(noise, c.history.lastValue) })
		_, err := c.leader().node().Propose(c.ctx(), noise)
		return err == nil
	})
}

// stoppedWithTable returns a stopped follower whose one table holds writes that its log does not, and that table.
func stoppedWithTable(t *testing.T, log *lines) (c *cluster, h *host, table string) {
	c = startCluster(t, 3, log.collect)
	c.write(25)
	c.writeLarge()
	c.write(1)
	c.heal()
	h = c.except(c.leader())[0]
	h.shed()
	c.eventually("the database is compacted", func() bool { return h.node().Compact(c.ctx(), []byte{0}, []byte("z")) == nil })
	kill(h)
	return c, h, h.newestFile("/node/state", ".sst")
}

func TestDamageIsMendedThoughNothingReadsIt(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*testing.T){}
	for name, spoil := range map[string]func(h *host, table string){
		"a bit that only a scan reads": func(h *host, table string) {
			h.flip(table, 200<<10, 1)
			start(h)
		},
		"a table that is cut short": func(h *host, table string) {
			must(0, raftlog.WriteFile(h.disk, table, must(raftlog.ReadFile(h.disk, table))[:100]))
			start(h)
		},
		"a table that the disk cannot read": func(h *host, table string) {
			adjust := h.c.adjust
			h.c.adjust = func(cfg *Config) {
				adjust(cfg)
				cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileReadAt && op.Path == table {
						return &fs.PathError{Op: "read", Path: table, Err: syscall.EIO}
					}
					return nil
				}))
			}
			start(h)
		},
		"a missing table on a disk that fails at first": func(h *host, table string) {
			must(0, h.disk.Remove(table))
			h.failIn.Store(6) // after the folder is locked
			start(h)
			h.c.eventually("the disk fails", func() bool { return h.says(syscall.ENOSPC.Error()) })
			h.failing.Store(false)
		},
	} {
		tests[name] = func(t *testing.T) {
			var log lines
			c, h, table := stoppedWithTable(t, &log)
			spoil(h, table)
			c.eventually("the database is replaced", func() bool { return log.has("replaced the damaged") })
			c.verify()
		}
	}
	inTurn(t, tests)
}

// Pebble reports some damage from the background, at any moment of Open.
func TestOpenGivesUpOnDamageOnlyIfNobodyCanMendIt(t *testing.T) {
	group, pilot := Config{Peers: []string{"a", "b", "c"}}, Config{Peers: []string{"a"}}
	unreadable := fmt.Errorf("%w: %w", store.ErrDamaged, &fs.PathError{Op: "read", Err: syscall.EIO})
	if group.hopeless(store.ErrDamaged) || !group.hopeless(raftlog.ErrCorrupt) || !pilot.hopeless(store.ErrDamaged) || pilot.hopeless(unreadable) {
		t.Error("the wrong errors are taken for hopeless")
	}
}

func TestADamagedNodeIsMendedByPeersThatHaveFlushedLess(t *testing.T) {
	t.Parallel()
	c, h, table := stoppedWithTable(t, new(lines))
	powerOff(nil, 0, c.hosts...)
	must(0, h.disk.Remove(table))
	start(c.hosts...)
	c.verify()
}

func TestAnEmptyDiskInPlaceOfAFailedOneNeedsNoRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	h := c.except(c.leader())[0]
	h.failing.Store(true)
	c.write(1)
	c.eventually("the disk fails", func() bool { return h.state() == "disk_failed" })
	must(0, h.disk.RemoveAll("/node"))
	h.failing.Store(false)
	c.verify()
	if _, err := h.disk.Lock("/node/" + lockFile); err == nil {
		t.Error("the new folder is not locked")
	}
}

// smallDisk reports as free what its files leave of size, unless that is zero.
type smallDisk struct {
	vfs.FS
	size *atomic.Uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	size := d.size.Load()
	if size == 0 {
		return vfs.DiskUsage{}, vfs.ErrUnsupported
	}
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: size - min(size, raftlog.FolderBytes(d.FS, "/node"))}, nil
}

func TestANodeWithoutRoomForASecondCopyDropsItsOwnOnlyIfAMajorityHoldsIt(t *testing.T) {
	t.Parallel()
	var log lines
	var size atomic.Uint64
	c := startCluster(t, 3, log.collect, func(cfg *Config) { cfg.FS = smallDisk{cfg.FS, &size} })
	c.writeLarge()
	c.heal()
	late := c.except(c.leader())[0]
	late.shed()
	late.cut.Store(true)
	c.write(5)
	for _, h := range c.except(late) {
		c.eventually("the log is cut beyond the late node's", func() bool {
			h.shed()
			r, _, err := h.node().running()
			return err == nil && r.folder.log.Base() > late.node().Status().Last
		})
	}
	size.Store(600 << 10)
	third := c.except(c.leader(), late)[0]
	kill(third)
	late.cut.Store(false)
	c.eventually("the node says why it is behind", func() bool { return late.state() == "learner" && late.says("MiB are free") })
	if log.has("dropping this one") {
		t.Error("a copy was dropped while only one other was known")
	}
	start(third)
	c.verify()
}

func TestAPowerLossDoesNotHideDamageToALoneNodesLastWrite(t *testing.T) {
	c := startCluster(t, 1)
	h := c.hosts[0]
	c.write(5)
	powerOff(nil, 0, h)
	h.flip(h.newestFile("/node/log", ".log"), -100, 0xff)
	node, err := Open(h.config(new(process)))
	if err == nil {
		must(0, node.Close())
	}
	if err == nil || !strings.Contains(err.Error(), "were acknowledged") {
		t.Errorf("the node starts with %v", err)
	}
}

func TestAStalledLeaderHandsOverOnlyToAMuchQuickerDisk(t *testing.T) {
	const second = 50
	if !worthHandingOver(2*second, second/10) || worthHandingOver(3*second, 19*second/10) || !worthHandingOver(60*second, 2*second) {
		t.Error("the wrong stalls are worth a handover")
	}
}

func TestHandOver(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	heir := c.except(c.leader())[1]
	c.eventually("the named node leads", func() bool {
		c.leader().node().HandOver(addrs(heir))
		return c.leader() == heir
	})
}
