package ledger

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lanternfeed/ebb/internal/base/bubble"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/quorum/raftlog"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
)

func contents(db pebble.Reader, ranges ...pebble.KeyRange) (all [][]byte) {
	for _, keys := range ranges {
		must(0, eachBetween(db, keys.Start, keys.End, func(key, value []byte) error {
			all = append(all, slices.Concat(key, value))
			return nil
		}))
	}
	return all
}

func TestBlocksThatAreSaidToBeUnchangedAreSo(t *testing.T) {
	t.Parallel()
	b := finelyTallied(t)
	older := b.db.NewSnapshot()
	defer older.Close()
	var logged [][]byte
	log := func(proposals ...[]byte) ([]pebble.KeyRange, error) {
		b.applyAll(proposals)
		logged = append(logged, proposals...)
		return unchangedBlocks(older, func(visit func([]byte)) error {
			for _, proposal := range logged {
				visit(proposal)
			}
			return nil
		})
	}
	sealed := int(b.store.meta.Blocks)
	require := func(what string, blocks int, proposals ...[]byte) {
		ranges := must(log(proposals...))
		if was, is := contents(older, ranges...), contents(b.db, ranges...); len(was) != blocks || !slices.EqualFunc(was, is, bytes.Equal) {
			t.Errorf("after %s, the ranges have %d blocks and had %d, want the same %d", what, len(is), len(was), blocks)
		}
	}
	var rows block.Block
	for _, r := range history(rand.New(rand.NewPCG(2, 2)), historyStart, 500) {
		rows.Add(&r)
	}
	require("new records", sealed, rows.AppendTo(commandRestore.with(0, nil)), commandClose.with(0, nil))
	require("tallies", sealed, slices.Concat(b.nextRound(t, hourly), b.nextRun(t, historyStart))...)
	require("thinning", sealed-2, must(thinBlocks(t.Context(), b.db, b.layout, 1, 3, math.MaxUint32))...)
	if ranges, _ := log(commandPrune.with(historyStart+100, nil)); len(ranges) > 0 {
		t.Error("it vouches for blocks through a prune")
	}
}

// spoil flips a bit in the first data of each file that holds a table's first keys.
func (h *host) spoil(t *testing.T, in table) {
	dir := "ledger/state/" + slices.Max(must(h.disk.List("ledger/state")))
	db := must(pebble.Open(dir, &pebble.Options{FS: h.disk, ReadOnly: true, Logger: quiet{pebble.DefaultLogger}}))
	files := slices.Concat(must(db.SSTables(pebble.WithKeyRangeFilter(in.key(), in.key(1))))...)
	must(0, db.Close())
	if len(files) == 0 {
		t.Fatalf("table %c has no file", in)
	}
	for _, file := range files {
		path := dir + "/" + file.BackingSSTNum.String() + ".sst"
		data := must(raftlog.ReadFile(h.disk, path))
		data[20] ^= 1
		must(0, raftlog.WriteFile(h.disk, path, data))
	}
}

func TestALedgerWithDamagedEstimatesMendsTheRecordsOfALaterOne(t *testing.T) {
	slowtest.Sweep(t)
	bubble.Test(t, func(t *testing.T) {
		c, source := newCluster(t, 3, func(cfg *Config) { cfg.Quorum.RetainBytes = 64 << 20 }), newSource(1)
		c.awaitVoters()
		for i, h := range c.hosts[:2] {
			c.send(source.entries(1500, time.Now()))
			must(0, h.node.group.CatchUp(patient(t)))
			must(0, h.node.group.Compact(patient(t), []byte{0}, []byte{0xff}))
			c.powerOff(i)
		}
		c.powerOff(2)
		c.hosts[0].spoil(t, tableEstimators)
		c.hosts[1].spoil(t, tableBlocks)
		c.hosts[2].disk = vfs.NewCrashableMem()
		c.start(c.all()...)
		if state := c.hosts[0].node.group.Status(); !strings.Contains(state.Detail, "corrupt") {
			t.Fatalf("the older is %+v", state)
		}
		c.awaitVoters()
		c.requireEverywhere(source.want)
	})
}
