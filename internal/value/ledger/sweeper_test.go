package ledger

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

func TestAPruneThatKeepsTalliesMayUseTheRoomThatSheddingThemFreed(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, disk := onSmallDisk(t)
		node := c.hosts[0].node
		c.sendLightDays()
		eventually(t, "all is tallied", node.allTallied)
		c.pruneAndSettle(2 * lightHours * time.Hour)
		disk.leave(smallReserve)
		must(0, service{Node: node}.shed(patient(t)))
		must(0, node.machine.sweeper.Load().settle(patient(t), func() bool { return false }))
		_, _, err := c.client.PruneAs(t.Context(), ledgerclient.Pruning{Before: time.Now().Add(-time.Hour), KeepTallies: true}, func(uint64) {})
		if rows := node.Info().Rows; err != nil || rows > 0 {
			t.Errorf("the prune returned %v, and left %d rows", err, rows)
		}
	})
}

// flushingDisk calls a function, once, when the database next begins a table.
type flushingDisk struct {
	vfs.FS
	once *atomic.Pointer[func()]
}

func (d flushingDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		if call := d.once.Swap(nil); call != nil {
			(*call)()
		}
	}
	return d.FS.Create(name, category)
}

func TestTheLogIsShedThoughARecordArrivesMeanwhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := flushingDisk{vfs.NewMem(), new(atomic.Pointer[func()])}
		c := onDisk(t, disk)
		c.send(newSource(1).entries(2000, time.Now()))
		before, ctx := raftlog.FolderBytes(disk, "ledger/log"), patient(t)
		disk.once.Store(new(func() { must(c.client.Append(ctx, newSource(2).entries(1, time.Now()))) }))
		must(0, c.hosts[0].node.group.ShedLog(ctx))
		if after := raftlog.FolderBytes(disk, "ledger/log"); after > before/10 {
			t.Errorf("the log had %d bytes, and has %d", before, after)
		}
	})
}

func TestARoundThatAPruneOvertakesFilesNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := onDisk(t, vfs.NewMem())
		node, ctx, issued := service{Node: c.hosts[0].node}, patient(t), time.Now().Add(-time.Minute)
		source := newSource(1)
		c.send(source.entries(100, issued))
		_, err := node.proposeFromView(ctx, func(context.Context, pebble.Reader) ([][]byte, error) {
			f := filing{grain: hourly}
			for _, r := range source.want {
				must(0, f.add(&r))
			}
			_, _, err := c.client.PruneAs(ctx, ledgerclient.Pruning{Before: issued.Add(time.Second)}, func(uint64) {})
			return f.take(), err
		})
		var filed int
		must(0, node.group.View(ctx, func(_ context.Context, db pebble.Reader) error {
			return tableFiled.each(db, tableFiled.key(), func(_, value []byte) error {
				filed += len(value)
				return nil
			})
		}))
		if !errors.Is(err, errOvertaken) || filed > 0 {
			t.Errorf("the round returned %v, and filed %d bytes of pruned records", err, filed)
		}
	})
}
