package ledger

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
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
	bubble.Test(t, func(t *testing.T) {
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
	})
}

func TestRecordsAfterTheDamageInALogAreSalvaged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
	})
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
	bubble.Test(t, func(t *testing.T) {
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
	})
}

// watched is a database that tells of each read of a block.
type watched struct {
	pebble.Reader
	onBlock func()
}

func (w watched) Get(key []byte) ([]byte, io.Closer, error) {
	if tableBlocks.holds(key) {
		w.onBlock()
	}
	return w.Reader.Get(key)
}

func TestAFoldersKeysFollowItsRecords(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		stray, to := newCluster(t, 1), newCluster(t, 1)
		stray.send(newSource(1).entries(smallLayout.blockRows, time.Now()))
		n, keys := stray.hosts[0].node, func() int { return len(must(to.client.Keys(patient(t)))) }
		var during []int
		must(0, n.group.View(patient(t), func(ctx context.Context, db pebble.Reader) error {
			_, err := n.cfg.salvage(ctx, watched{db, func() { during = append(during, keys()) }}, nil, to.client)
			return err
		}))
		if after := keys(); slices.Max(during) > 0 || after != 1 {
			t.Errorf("it had %v keys while records came, and then %d", during, after)
		}
	})
}

func TestNoDamagedFileKeepsTheRestOfAFolderFromBeingSalvaged(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const state = "ledger/state/db-0000000000000000"
		stray, source := newCluster(t, 1, func(cfg *Config) { cfg.Quorum.RetainBytes = 16 << 20 }), newSource(1)
		n := stray.hosts[0].node
		flush := func() { must(0, n.group.Compact(patient(t), []byte{0}, []byte{0xff})) }
		stray.send(source.entries(smallLayout.blockRows, time.Now()))
		flush()
		whole, early := stray.hosts[0].image(), maps.Clone(source.want)
		must(0, n.group.ShedLog(patient(t)))
		stray.send(source.entries(5, time.Now()))
		flush()
		stray.send(source.entries(5, time.Now()))
		stray.powerOff(0)
		late := maps.Clone(source.want)
		maps.DeleteFunc(late, func(id token.ID, _ uplift.Record) bool { _, had := early[id]; return had })

		spoil := func(pattern string, change func([]byte) []byte) func(vfs.FS) {
			return func(disk vfs.FS) {
				dir := disk.PathDir(pattern)
				for _, name := range must(disk.List(dir)) {
					if file := disk.PathJoin(dir, name); must(path.Match(pattern, file)) {
						if data := must(raftlog.ReadFile(disk, file)); change == nil {
							must(0, disk.Remove(file))
						} else {
							must(0, raftlog.WriteFile(disk, file, change(data)))
						}
					}
				}
			}
		}
		zeroed := func(data []byte) []byte { clear(data[:16]); return data }
		for name, c := range map[string]struct {
			damage func(vfs.FS)
			left   recordSet // once the log has been cut
		}{
			"short tables":   {spoil(state+"/*.sst", func(data []byte) []byte { return data[:len(data)-8] }), late},
			"missing tables": {spoil(state+"/*.sst", nil), late},
			"the manifest":   {spoil(state+"/MANIFEST-*", zeroed), late},
			"the options":    {spoil(state+"/OPTIONS-*", func([]byte) []byte { return []byte("[Version]\n  pebble_vers") }), source.want},
			"the identity":   {spoil("ledger/IDENTITY", zeroed), source.want},
			"no identity":    {spoil("ledger/IDENTITY", nil), source.want},
		} {
			for disk, want := range map[*vfs.MemFS]recordSet{whole: early, stray.hosts[0].disk: c.left} {
				to, cfg := newCluster(t, 1), n.cfg
				cfg.Quorum.FS = disk.CrashClone(vfs.CrashCloneCfg{})
				c.damage(cfg.Quorum.FS)
				done, err := SalvageFolder(patient(t), cfg, identity.ID{Ledger: to.client.ID()}, to.client)
				hasAll := disk == whole || len(want) > len(late)
				if got := to.read(0); errors.Is(err, raftlog.ErrCorrupt) == (name == "the options") || !maps.Equal(got, want) {
					t.Errorf("%s: it took %d of %d records, with %v and %v", name, len(got), len(want), done, err)
				}
				if keys := must(to.client.Keys(patient(t))); hasAll && (len(keys) != 1 || !done.GetEstimatesRestored()) {
					t.Errorf("%s: it took %d keys, with %v", name, len(keys), done)
				}
				to.powerOff(0)
			}
		}
	})
}

func TestADamagedBlockIsSalvagedFromTheLogThatStillHoldsIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		for _, cut := range []bool{false, true} {
			stray, to, source := newCluster(t, 1, func(cfg *Config) { cfg.Quorum.RetainBytes = 16 << 20 }), newCluster(t, 1), newSource(1)
			n := stray.hosts[0].node
			if stray.send(source.entries(5, time.Now())); cut {
				must(n.group.Propose(patient(t), commandClose.with(0, nil))) // They get a block of their own.
				must(0, n.group.ShedLog(patient(t)))
			}
			stray.send(source.entries(smallLayout.blockRows, time.Now()))
			must(n.group.Propose(patient(t), commandClose.with(0, nil))) // The journal no longer has them.
			must(0, n.group.Compact(patient(t), []byte{0}, []byte{0xff}))
			var sealed []byte
			must(0, n.group.View(patient(t), func(_ context.Context, db pebble.Reader) error {
				return get(db, tableBlocks.key(n.machine.meta.Load().Blocks-1), func(value []byte) error { sealed = slices.Clone(value); return nil })
			}))
			stray.powerOff(0)
			const state = "ledger/state/db-0000000000000000/"
			cfg, disk := n.cfg, stray.hosts[0].disk
			for _, name := range must(disk.List(state)) {
				data := must(raftlog.ReadFile(disk, state+name))
				for piece := range slices.Chunk(sealed[len(sealed)/2:], 32) { // The table's own compression may hide some.
					if at := bytes.Index(data, piece); at >= 0 && len(piece) == 32 {
						data[at] ^= 1
						must(0, raftlog.WriteFile(disk, state+name, data))
						break
					}
				}
			}
			cfg.Quorum.FS = disk
			_, err := SalvageFolder(patient(t), cfg, identity.ID{Ledger: to.client.ID()}, to.client)
			// The first five may share a block of the file with the damage.
			if got := to.read(0); err == nil || len(got) < smallLayout.blockRows || !cut && !maps.Equal(got, source.want) {
				t.Errorf("cut: %v, and it took %d of %d records, with %v", cut, len(got), len(source.want), err)
			}
		}
	})
}

// This is expected to fail: journal/bugs/bug-short-table-imports-nothing.md.
func TestSoundTablesAreSalvagedWithoutTheirManifest(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		stray, to, source := newCluster(t, 1), newCluster(t, 1), newSource(1)
		n := stray.hosts[0].node
		stray.send(source.entries(smallLayout.blockRows, time.Now()))
		must(0, n.group.Compact(patient(t), []byte{0}, []byte{0xff}))
		must(0, n.group.ShedLog(patient(t)))
		stray.powerOff(0)
		const state = "ledger/state/db-0000000000000000/"
		cfg, disk := n.cfg, stray.hosts[0].disk
		for _, name := range must(disk.List(state)) {
			if strings.HasPrefix(name, "MANIFEST-") {
				data := must(raftlog.ReadFile(disk, state+name))
				clear(data[:16])
				must(0, raftlog.WriteFile(disk, state+name, data))
			}
		}
		cfg.Quorum.FS = disk
		if _, err := SalvageFolder(patient(t), cfg, identity.ID{Ledger: to.client.ID()}, to.client); !errors.Is(err, raftlog.ErrCorrupt) {
			t.Fatalf("got %v", err)
		}
		got := to.read(0)
		knownbug.Shows(t, !maps.Equal(got, source.want), fmt.Sprintf("it took %d of %d records", len(got), len(source.want)))
	})
}
