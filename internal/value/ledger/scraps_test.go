package ledger

import (
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/wire/identity"
)

// tableDamaged is a database that cannot give one table.
type tableDamaged struct {
	pebble.Reader
	lost table
}

func (d tableDamaged) Get(key []byte) ([]byte, io.Closer, error) {
	if d.lost.holds(key) {
		return nil, nil, pebble.ErrCorruption
	}
	return d.Reader.Get(key)
}

func (d tableDamaged) NewIter(o *pebble.IterOptions) (*pebble.Iterator, error) {
	if d.lost.holds(o.LowerBound) {
		return nil, pebble.ErrCorruption
	}
	return d.Reader.NewIter(o)
}

func TestDamageOutsideTheRecordsCostsNoRecord(t *testing.T) {
	t.Parallel()
	stray, source := newCluster(t, 1), newSource(1)
	stray.send(source.entries(3*smallLayout.blockRows, time.Now()))
	stray.send(source.entries(5, time.Now()))
	n := stray.hosts[0].node
	must(0, n.group.CatchUp(patient(t)))
	for _, lost := range []table{tableMeta, tableEstimators, tableKeys, tableThinned, tableKeptHeads} {
		to := newCluster(t, 1)
		err := n.group.View(patient(t), func(ctx context.Context, db pebble.Reader) error {
			done, err := n.cfg.salvage(ctx, tableDamaged{db, lost}, nil, to.client)
			if done.GetEstimatesRestored() == (lost == tableEstimators) {
				t.Errorf("without table %c: %v", lost, done)
			}
			return err
		})
		if !errors.Is(err, ErrPartlySalvaged) {
			t.Errorf("without table %c: %v", lost, err)
		}
		to.requireEverywhere(source.want)
	}
}

func TestRecordsAfterTheDamageInALogAreSalvaged(t *testing.T) {
	t.Parallel()
	stray, to, source := newCluster(t, 1), newCluster(t, 1), newSource(1)
	stray.send(source.entries(500, time.Now()))
	cfg := stray.hosts[0].node.cfg
	stray.powerOff(0) // Only its log has the last of them.
	disk := stray.hosts[0].disk
	cfg.Quorum.FS = disk
	dir := disk.PathJoin(cfg.Quorum.Dir, "log")
	oldest := disk.PathJoin(dir, slices.Min(must(disk.List(dir))))
	data := must(raftlog.ReadFile(disk, oldest))
	copy(data, "damaged!")
	must(0, raftlog.WriteFile(disk, oldest, data))
	if _, err := SalvageFolder(patient(t), cfg, identity.ID{Ledger: to.client.ID()}, to.client); !errors.Is(err, raftlog.ErrCorrupt) {
		t.Errorf("got %v", err)
	}
	to.requireEverywhere(source.want)
}

// newestKeyDamaged is a database that cannot give the first of its signing keys.
type newestKeyDamaged struct{ tableDamaged }

func (d newestKeyDamaged) Get(key []byte) ([]byte, io.Closer, error) {
	if slices.Equal(key, tableKeys.key(0)) {
		return nil, nil, pebble.ErrCorruption
	}
	return d.Reader.Get(key)
}

func TestEverySigningKeyThatCanBeReadIsSalvaged(t *testing.T) {
	t.Parallel()
	stray, to := newCluster(t, 1), newCluster(t, 1)
	must(stray.client.Keys(patient(t), []byte("damaged"), []byte("older")))
	n := stray.hosts[0].node
	err := n.group.View(patient(t), func(ctx context.Context, db pebble.Reader) error {
		_, err := n.cfg.salvage(ctx, newestKeyDamaged{tableDamaged{db, tableKeys}}, [][]byte{commandKey.with(0, []byte("only logged"))}, to.client)
		return err
	})
	if keys := must(to.client.Keys(patient(t))); !errors.Is(err, ErrPartlySalvaged) || len(keys) != 2 || string(keys[0]) != "only logged" || string(keys[1]) != "older" {
		t.Errorf("it took the keys %q, with %v", keys, err)
	}
}
