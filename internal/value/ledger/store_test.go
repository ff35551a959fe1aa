package ledger

import (
	"flag"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// bare is a machine on a database, with no Raft.
type bare struct {
	*machine
	db *pebble.DB
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

func newBare(l layout, memTableSize uint64) bare {
	options := &pebble.Options{FS: vfs.NewMem(), DisableWAL: true, MemTableSize: memTableSize, Logger: quiet{pebble.DefaultLogger}}
	b := bare{newMachine(l), must(pebble.Open("", options))}
	must(0, b.Load(b.db))
	return b
}

func (b bare) apply(proposal []byte) []byte {
	batch := b.db.NewBatch()
	defer batch.Close()
	result := must(b.Apply(b.db, batch, proposal))
	return must(result, batch.Commit(pebble.NoSync))
}

func (b bare) prune(before int64) {
	for cursor := b.apply(commandPrune.with(uint64(before), nil))[8:]; len(cursor) > 0; {
		cursor = b.apply(commandPrune.with(uint64(before), cursor))[8:]
	}
}

func TestTheStoreActsLikeAMapThroughReloadsAndPrunes(t *testing.T) {
	slowtest.Sweep(t)
	if flag.Lookup("rapid.seed").Value.String() == "0" {
		must(0, flag.Set("rapid.seed", "1"))
	}
	rapid.Check(t, func(t *rapid.T) {
		b := newBare(layout{blockRows: 7, blockCells: 3, blocksPerCheckpoint: 2, journalEntries: 5}, 256<<10)
		defer b.db.Close()
		model, floor := recordSet{}, int64(0)
		t.Repeat(map[string]func(*rapid.T){
			"append": func(t *rapid.T) {
				var rows block.Block
				var want []verdict
				for range rapid.IntRange(1, 8).Draw(t, "rows") {
					n := rapid.Uint64Range(0, 39).Draw(t, "assignment")
					r := uplift.Record{First: true, HasOutcome: rapid.Bool().Draw(t, "has outcome"), Assignment: token.Assignment{
						ID: token.ID{Source: n % 2, Seq: n * 31}, Issued: int64(n * 7 % 40), Segment: strings.Repeat("s", int(n%4)), SampleRate: 1,
					}}
					if r.HasOutcome {
						r.Outcome = rapid.Float64Range(-9, 9).Draw(t, "outcome")
					}
					rows.Add(&r)
					switch old, known := model[r.ID]; {
					case r.Issued < floor:
						want = append(want, verdictPruned)
					case known && (old.HasOutcome || !r.HasOutcome):
						want = append(want, verdictDuplicate)
					default:
						want, model[r.ID] = append(want, verdictAdded), r
					}
				}
				if got := b.apply(rows.AppendTo(commandAppend.with(1, nil))); string(got) != string(want) {
					t.Fatalf("verdicts %v, want %v", got, want)
				}
			},
			"reload": func(*rapid.T) { must(0, b.Load(b.db)) },
			"prune": func(t *rapid.T) {
				before := floor + rapid.Int64Range(-2, 3).Draw(t, "step")
				b.prune(before)
				floor = max(floor, before)
				maps.DeleteFunc(model, func(_ token.ID, r uplift.Record) bool { return r.Issued < floor })
			},
			"scan": func(t *rapid.T) {
				got, rows := recordSet{}, 0
				s := scanner{db: b.db, store: must(loadStore(b.db, b.layout)), request: &ebbv1.ScanRequest{Merged: true}}
				s.send = func(part *ebbv1.ScanPart) error {
					var decoded block.Block
					if part.GetBlock() != nil {
						must(0, decoded.Decode(part.GetBlock()))
					}
					return decoded.Each(func(r *uplift.Record) error {
						r.First = true
						got[r.ID], rows = *r, rows+1
						return nil
					})
				}
				if err := s.run(t.Context()); err != nil || !maps.Equal(got, model) || rows != len(model) || b.meta.Load().Counts.Assignments != int64(rows) {
					t.Fatalf("%d rows, counted as %+v, %v; want %d", rows, b.meta.Load().Counts, err, len(model))
				}
			},
		})
	})
}

func TestStepsOfTheLeadersClockHardlyMoveTheEstimators(t *testing.T) {
	var s store
	start := s.tick(1000 * time.Hour)
	for _, c := range []struct{ stamp, want time.Duration }{
		{1000*time.Hour + time.Second, time.Second},
		{1000*time.Hour + time.Second/2, time.Second}, // Overtaken by the batch before.
		{1000*time.Hour + 2*time.Second, 2 * time.Second},
		{time.Hour, 2 * time.Second},
		{time.Hour + time.Second, 3 * time.Second},
		{5000 * time.Hour, time.Minute + 3*time.Second},
	} {
		if got := s.tick(c.stamp) - start; got != c.want {
			t.Errorf("at %v the clock reads %v, want %v", c.stamp, got, c.want)
		}
	}
}

func TestDataFromANewerFormatIsRefused(t *testing.T) {
	b := newBare(smallLayout, 256<<10)
	defer b.db.Close()
	must(0, b.db.Set(tableMeta.key(), encode(&meta{Format: extendedFormat + 1}), pebble.NoSync))
	if err := b.Load(b.db); err == nil || !strings.Contains(err.Error(), "format 3") {
		t.Errorf("loading gave %v", err)
	}
}

// BenchmarkApply times the one part of an append that cannot run in parallel, with 10,000 clients.
func BenchmarkApply(b *testing.B) {
	const batchRows = 1000
	m := newBare(standardLayout, 64<<20)
	defer m.db.Close()
	w, segments, ids := upliftest.NewWorld(1), upliftest.Drift(0), make([]token.ID, 10000)
	for i := range ids {
		ids[i] = token.ID{Source: w.Rand.Uint64(), Seq: w.Rand.Uint64N(1000)}
	}
	var total, worst time.Duration
	for b.Loop() {
		var rows block.Block
		for i := range batchRows {
			r, id := w.Request(&segments[i%3]).Record, &ids[w.Rand.IntN(len(ids))]
			id.Seq++
			r.ID = *id
			rows.Add(&r)
		}
		proposal, start := rows.AppendTo(commandAppend.with(uint64(total+1), nil)), time.Now()
		m.apply(proposal)
		total, worst = total+time.Since(start), max(worst, time.Since(start))
	}
	b.ReportMetric(float64(total)/float64(b.N*batchRows), "ns/row")
	b.ReportMetric(worst.Seconds()*1000, "worst-ms")
}
