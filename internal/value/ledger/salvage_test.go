package ledger

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/wire/identity"
)

func TestRecordsThatAStrayTookReachItsSuccessor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		stray, group, before, moved, alone := newCluster(t, 1), newCluster(t, 3), newSource(1), newSource(2), newSource(3)
		shared := before.entries(100, time.Now())
		stray.send(shared)
		group.send(shared)
		group.send(moved.entries(100, time.Now()))
		stray.send(alone.entries(500, time.Now()))
		cfg := stray.hosts[0].node.cfg
		stray.powerOff(0) // Only its log has the last of them.
		cfg.Quorum.FS = stray.hosts[0].disk
		must(SalvageFolder(patient(t), cfg, identity.ID{Ledger: group.client.ID()}, group.client))
		maps.Copy(before.want, moved.want)
		maps.Copy(before.want, alone.want)
		group.requireEverywhere(before.want)
	})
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
	bubble.Test(t, func(t *testing.T) {
		stray, group, before, alone := newCluster(t, 1), newCluster(t, 1), newSource(1), newSource(2)
		shared := before.entries(smallLayout.blockRows, time.Now())
		stray.send(shared)
		group.send(shared)
		stray.send(alone.entries(smallLayout.blockRows, time.Now()))
		stray.send(alone.entries(20, time.Now()))
		n := stray.hosts[0].node
		must(0, n.group.CatchUp(patient(t)))
		for _, damage := range []error{pebble.ErrCorruption, &fs.PathError{Op: "read", Err: syscall.EIO}} {
			err := n.group.View(patient(t), func(ctx context.Context, db pebble.Reader) error {
				_, err := n.cfg.salvage(ctx, firstBlockDamaged{db, damage}, nil, group.client)
				return err
			})
			if !errors.Is(err, ErrPartlySalvaged) || !errors.Is(err, damage) {
				t.Errorf("got %v", err)
			}
		}
		maps.Copy(before.want, alone.want)
		group.requireEverywhere(before.want)
	})
}

func TestEachPassOfACopyBringsOnlyWhatIsNew(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		from, to, source := newCluster(t, 1), newCluster(t, 3), newSource(1)
		copier := ledgerclient.Copier{From: from.client, To: to.client}
		for pass, batches := range []int{40, 1, 0, 9, 2} {
			for range batches {
				from.send(source.entries(smallLayout.blockRows/4, time.Now().Add(-time.Duration(pass)*time.Hour)))
			}
			if done := must(copier.Pass(patient(t))); done.AlreadyPresent > uint64(smallLayout.blockRows) || !done.EstimatesRestored {
				t.Errorf("after %d batches: %v", batches, done)
			}
			to.requireEverywhere(source.want)
		}
		if got, want := learned(to.client.Estimates(patient(t), false)), asRestored(from.client.Estimates(patient(t), false)); !proto.Equal(got, want) {
			t.Errorf("the estimates are %v, want %v", got, want)
		}
	})
}
