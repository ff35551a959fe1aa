package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// guarded has one plan with so many guardrails. Its requests come in rounds, one for each segment.
type guarded struct {
	bare
	uses *ebbv1.OutcomeUses
	seq  uint64
}

func newGuarded(t *testing.T, guardrails int) *guarded {
	g := &guarded{bare: newBare(standardLayout, 1<<20), uses: new(ebbv1.OutcomeUses)}
	t.Cleanup(func() { g.db.Close() })
	for i := range guardrails {
		g.uses.Uses = append(g.uses.Uses, &ebbv1.OutcomeUse{Plan: "p", Outcome: fmt.Sprint("o", i), MissingIsZero: true, ToleratedLoss: new(0.01)})
	}
	g.apply(commandUpgrade.with(0, nil))
	g.checkpoint()
	return g
}

func (g *guarded) checkpoint() { g.apply(commandFollow.with(0, must(proto.Marshal(g.uses)))) }

func (g *guarded) round(minute int64, segments int) {
	var rows block.Block
	for segment := range segments {
		g.seq++
		a := token.Assignment{ID: token.ID{Source: 1, Seq: g.seq}, Issued: historyStart + 60*minute, Segment: fmt.Sprint(segment), Plan: "p", Probability: 0.5, SampleRate: 1}
		rows.Add(&uplift.Record{Assignment: a, First: true})
	}
	g.apply(rows.AppendTo(commandAppend.with(uint64(time.Duration(1+minute)*time.Minute), nil)))
}

func TestVeryManyGuardrailsAreFollowedWithinABound(t *testing.T) {
	slowtest.Sweep(t)
	g := newGuarded(t, 100)
	g.round(0, 250)
	if cells := g.store.estimators.namedCells(); cells > uplift.MaxNamedCells || cells < uplift.MaxNamedCells*9/10 {
		t.Errorf("it follows %d cells", cells)
	}
}

func TestALargeCheckpointIsSavedInPartsAndLoadsWhole(t *testing.T) {
	slowtest.Sweep(t)
	g := newGuarded(t, 33)
	g.round(0, 128)
	g.uses.Uses = g.uses.Uses[1:] // That one is shelved.
	g.checkpoint()
	whole := len(must(g.store.estimators.encode()))
	must(0, tableEstimators.each(g.db, tableEstimators.key(), func(_, value []byte) error {
		if len(value) > whole/4 {
			t.Errorf("one value has %d bytes of %d", len(value), whole)
		}
		return nil
	}))
	g.round(1, 128)
	loaded := must(loadStore(g.db, g.layout))
	// Maps are saved in any order, so only the sizes compare.
	if got, want := len(must(loaded.estimators.encode())), len(must(g.store.estimators.encode())); got != want || loaded.estimators.namedCells() != 33*128 {
		t.Errorf("it loads %d cells in %d bytes, want %d bytes", loaded.estimators.namedCells(), got, want)
	}
}

func TestALargeTallyIsWrittenAndReadInPieces(t *testing.T) {
	t.Parallel()
	d := draft{sums: uplift.NewHour(uplift.Levels{}, uplift.Rollouts{})}
	for i := range uint64(3000) {
		a := token.Assignment{ID: token.ID{Seq: i}, Issued: historyStart, Segment: fmt.Sprint(i % 100), Plan: fmt.Sprint(i % 17), Probability: 0.5, SampleRate: 1}
		d.sums.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: float64(i)}, true)
	}
	stored := d.encode(tallyHead{})
	u := must(stored.unpack())
	summary := func(merge func(*uplift.Hour) error) uplift.Summary {
		sum, tally := uplift.NewSum(uplift.Levels{}, nil), uplift.NewTally(true)
		must(0, merge(sum))
		sum.Fill(tally)
		return tally.Summary()
	}
	want := summary(func(h *uplift.Hour) error { return h.Merge(d.sums.Encode()) })
	for name, merge := range map[string]func(*uplift.Hour) error{
		"as a stream":         func(h *uplift.Hour) error { return u.streamInto(h, true) },
		"whole, as 0.4 reads": func(h *uplift.Hour) error { return h.Merge(u.rollouts, must(block.Decompress(u.compressedSums))) },
	} {
		if err := differ(summary(merge), want); err != nil || untreatedIn(want) != 3000 {
			t.Errorf("%s: %v", name, err)
		}
	}
	if u.compressedSums = u.compressedSums[:len(u.compressedSums)-1]; u.streamInto(uplift.NewSum(uplift.Levels{}, nil), true) == nil {
		t.Error("it took a tally that was cut short")
	}
}

// A splice of two damaged databases takes some pieces from each.
func TestThePiecesOfTwoNodesCheckpointsCanBeMixed(t *testing.T) {
	slowtest.Sweep(t)
	g, other := newGuarded(t, 2), newGuarded(t, 2)
	for _, node := range []*guarded{g, other} {
		node.round(0, 2100)
		node.checkpoint()
	}
	var theirs bool
	must(0, tableEstimators.each(other.db, tableEstimators.key(), func(key, value []byte) error {
		if theirs = !theirs; theirs {
			return g.db.Set(key, value, pebble.NoSync)
		}
		return nil
	}))
	if loaded, err := loadStore(g.db, g.layout); err != nil || loaded.estimators.namedCells() != 2*2100 {
		t.Errorf("it does not load whole: %v", err)
	}
}

func TestEstimatesThatWereSavedAsSlicesOfOneValueLoadWhole(t *testing.T) {
	slowtest.Sweep(t)
	g := newGuarded(t, 2)
	g.round(0, 2100)
	g.checkpoint()
	must(0, g.db.DeleteRange(tableEstimators.key(0), tableEstimators.end(), pebble.NoSync))
	for i, f := range g.store.estimators.kept() {
		saved := must(f.Estimator.MarshalBinary())
		for offset, size := 0, len(saved)/3; offset < len(saved); offset += size {
			must(0, g.db.Set(tableEstimators.key(uint64(i), uint64(offset)), block.Compress(saved[offset:min(offset+size, len(saved))]), pebble.NoSync))
		}
	}
	if loaded, err := loadStore(g.db, g.layout); err != nil || loaded.estimators.namedCells() != 2*2100 {
		t.Errorf("it does not load whole: %v", err)
	}
}
