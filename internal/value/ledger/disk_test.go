package ledger

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

// smallDisk holds only so many bytes, of which others may take some.
type smallDisk struct {
	*vfs.MemFS
	size   uint64
	others atomic.Uint64
}

func (d *smallDisk) free() uint64 {
	return d.size - min(d.size, raftlog.FolderBytes(d, "ledger")+d.others.Load())
}

func (d *smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.size, AvailBytes: d.free()}, nil
}

func (d *smallDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return smallFile{file, d}, err
}

type smallFile struct {
	vfs.File
	disk *smallDisk
}

func (f smallFile) Write(p []byte) (int, error) {
	if uint64(len(p)) > f.disk.free() {
		return 0, syscall.ENOSPC
	}
	return f.File.Write(p)
}

func (f smallFile) Preallocate(_, length int64) error {
	_, err := f.Write(make([]byte, length))
	return err
}

// onDisk returns a ledger of one node with the shipped settings.
func onDisk(t *testing.T, disk vfs.FS) *cluster {
	return newCluster(t, 1, func(cfg *Config) { cfg.Quorum.FS, cfg.Quorum.RetainBytes, cfg.layout = disk, 0, layout{} })
}

// fill sends records of that age from several clients, as fast as it can, until they are refused.
func (c *cluster) fill(seed uint64, age time.Duration) {
	c.t.Helper()
	var clients errgroup.Group
	for i := range uint64(4) {
		clients.Go(func() error {
			for s := newSource(4*seed + i); ; clear(s.want) {
				if _, err := c.client.Append(patient(c.t), s.entries(1000, time.Now().Add(-age))); errors.Is(err, ledgerclient.ErrFull) {
					return nil
				} else if err != nil {
					return err
				}
			}
		})
	}
	if err := clients.Wait(); err != nil {
		c.t.Fatal(err)
	}
}

// pruneForRoom checks that records are taken again after a prune, and that they are all that is left.
func (c *cluster) pruneForRoom(age time.Duration) {
	c.t.Helper()
	must(c.client.Prune(patient(c.t), time.Now().Add(-age), func(uint64) {}))
	fresh := newSource(1000 + uint64(age/time.Hour))
	entries := fresh.entries(10, time.Now().Add(-age+time.Minute))
	eventually(c.t, "records are taken again", func() bool { return send(patient(c.t), c.client, entries) == nil })
	c.requireEverywhere(fresh.want)
}

func TestPruneMakesRoomOnASmallDiskAgainAndAgain(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		disk := &smallDisk{MemFS: vfs.NewMem(), size: 8 << 20}
		c := onDisk(t, disk)
		for round := range uint64(2) {
			age := time.Duration(10-2*round) * time.Hour
			c.fill(round, age)
			c.pruneForRoom(age - time.Hour)
			eventually(t, "most of the disk is free", func() bool { return disk.free() > disk.size*3/4 })
		}
	})
}

func TestPruneMakesRoomOnADiskThatOthersHaveFilled(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		disk := &smallDisk{MemFS: vfs.NewMem(), size: 8 << 20}
		c := onDisk(t, disk)
		c.fill(0, 2*time.Hour)
		disk.others.Store(disk.free())
		c.pruneForRoom(time.Hour)
	})
}

// Here all that the ledger holds is in its log and its memory.
func TestPruneFreesTheLog(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		disk := &smallDisk{MemFS: vfs.NewMem(), size: 100 << 30}
		c := onDisk(t, disk)
		c.send(newSource(1).entries(10_000, time.Now().Add(-2*time.Hour)))
		before := raftlog.FolderBytes(disk, "ledger/log")
		c.pruneForRoom(time.Hour)
		eventually(t, "the log is cut", func() bool { return raftlog.FolderBytes(disk, "ledger/log") < before/10 })
	})
}

// Late outcomes in each block make a prune write every block again.
func TestAPruneThatRewritesEveryBlockNeedsLittleRoom(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		disk := &smallDisk{MemFS: vfs.NewMem(), size: 16 << 20}
		c := newCluster(t, 1, func(cfg *Config) { cfg.Quorum.FS, cfg.layout.blockRows, cfg.ReserveBytes = disk, 2000, 1<<10 })
		late, fresh, ctx := newSource(1), newSource(2), patient(t)
		for range 20 {
			must(c.client.Append(ctx, append(late.entries(400, time.Now().Add(-2*time.Hour)), fresh.entries(1200, time.Now())...)))
		}
		c.pruneAndSettle(3 * time.Hour)
		held := raftlog.FolderBytes(disk, "ledger")
		disk.others.Store(disk.free() - held/2)
		c.pruneAndSettle(time.Hour)
		if state := c.hosts[0].node.Group().Status().State; state != "leader" {
			t.Fatalf("the node is %s", state)
		}
		eventually(t, "the folder is smaller", func() bool { return raftlog.FolderBytes(disk, "ledger") < held*9/10 })
		c.requireEverywhere(fresh.want)
	})
}

func (c *cluster) pruneAndSettle(age time.Duration) {
	must(c.client.Prune(patient(c.t), time.Now().Add(-age), func(uint64) {}))
	if err := c.hosts[0].node.machine.sweeper.Load().free(); err != nil {
		c.t.Fatal(err)
	}
}

func TestABallastThatHoldsNothingIsWrittenAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := &smallDisk{MemFS: vfs.NewMem(), size: 8 << 20}
		if err := errors.Join(disk.MkdirAll("ledger", 0o700), must(disk.Create("ledger/"+ballastFile, "")).Close()); err != nil {
			t.Fatal(err)
		}
		onDisk(t, disk)
		eventually(t, "the ballast holds room", func() bool {
			info, err := disk.Stat("ledger/" + ballastFile)
			return err == nil && uint64(info.Size()) == usualReserve(disk.size)/4
		})
	})
}

// hangingDisk does not say how full it is while hung is locked.
type hangingDisk struct {
	vfs.FS
	hung *wait.Turn
}

func (d hangingDisk) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	d.hung.Lock()
	defer d.hung.Unlock()
	return d.FS.GetDiskUsage(dir)
}

// If its writes hang too, the leader then hands over.
func TestARecordReachesTheLogThoughTheDiskCannotBeMeasured(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var hung wait.Turn
		c := newCluster(t, 1, func(cfg *Config) { cfg.Quorum.FS = hangingDisk{cfg.Quorum.FS, &hung} })
		c.leader()
		hung.Lock()
		defer hung.Unlock()
		c.send(newSource(1).entries(100, time.Now()))
	})
}
