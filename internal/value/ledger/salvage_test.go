package ledger

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/quorum"
)

func TestRecordsThatAPilotsOldDiskTookAloneReachItsGroup(t *testing.T) {
	t.Parallel()
	c, before, grown, alone := newCluster(t, 1), newSource(1), newSource(2), newSource(3)
	c.send(before.entries(100, time.Now()))
	oldDisk := c.hosts[0].image()
	for i := 1; i < 3; i++ {
		c.addHost()
		c.start(i)
		must(0, quorum.Admin{Group: "ledger", Addrs: c.addrs}.Replace(patient(t), "", c.addrs[i]))
	}
	c.awaitVoters()
	c.send(grown.entries(100, time.Now()))

	c.powerOff(c.all()...)
	c.hosts[0].disk = oldDisk
	c.adjust = append(c.adjust, func(cfg *Config) {
		if cfg.Quorum.Addr == c.addrs[0] {
			cfg.Quorum.Peers = nil
		}
	})
	c.start(0)
	c.send(alone.entries(500, time.Now()))
	c.powerOff(0) // Only its log has the last of them.
	c.start(1, 2, 0)
	eventually(t, "it has given its records", func() bool {
		return strings.Contains(c.hosts[0].node.Group().Status().Detail, "and has given the group")
	})
	maps.Copy(before.want, grown.want)
	maps.Copy(before.want, alone.want)
	for _, i := range []int{1, 2} {
		if got := c.read(i); !maps.Equal(got, before.want) {
			t.Errorf("node %d has %d assignments of %d, or other outcomes", i, len(got), len(before.want))
		}
	}
}

// firstBlockDamaged is a database that cannot give its oldest block.
type firstBlockDamaged struct {
	pebble.Reader
	err error
}

func (d firstBlockDamaged) Get(key []byte) ([]byte, io.Closer, error) {
	if bytes.Equal(key, tableBlocks.key(0)) {
		return nil, nil, d.err
	}
	return d.Reader.Get(key)
}

func TestSalvageGoesOnPastADamagedBlock(t *testing.T) {
	t.Parallel()
	stray, group, before, alone := newCluster(t, 1), newCluster(t, 1), newSource(1), newSource(2)
	shared := before.entries(smallLayout.blockRows, time.Now())
	stray.send(shared)
	group.send(shared)
	stray.send(alone.entries(smallLayout.blockRows, time.Now()))
	stray.send(alone.entries(20, time.Now()))
	n := stray.hosts[0].node
	must(0, n.group.CatchUp(patient(t)))
	err := n.group.View(patient(t), func(ctx context.Context, db pebble.Reader) error {
		return n.cfg.salvage(ctx, firstBlockDamaged{db, pebble.ErrCorruption}, group.addrs)
	})
	if !errors.Is(err, quorum.ErrPartlySalvaged) {
		t.Errorf("got %v", err)
	}
	maps.Copy(before.want, alone.want)
	group.requireEverywhere(before.want)

	must(0, n.group.View(patient(t), func(ctx context.Context, db pebble.Reader) error {
		err = n.cfg.salvage(ctx, firstBlockDamaged{db, &fs.PathError{Op: "read", Err: syscall.EIO}}, group.addrs)
		return nil
	}))
	if err == nil || errors.Is(err, quorum.ErrPartlySalvaged) {
		t.Errorf("a read error, which may pass, is final: %v", err)
	}
}
