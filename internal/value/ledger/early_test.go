package ledger

import (
	"errors"
	"maps"
	"math"
	"math/rand/v2"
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

func TestAGuardrailCountsAnOutcomeOnlyWithItsRequest(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, c := range map[string]struct {
		loss                              float64
		lostFrom, lostUntil, followedFrom int64 // seconds
		noticeDelay, outcomeDelay         int64
	}{
		"notices are lost":          {loss: 0.1, lostFrom: 21, lostUntil: 39},
		"the same, a rare outcome":  {loss: 0.004, lostFrom: 13, lostUntil: 95},
		"the guardrail is new":      {loss: 0.5, followedFrom: 23, outcomeDelay: 10},
		"outcomes overtake notices": {loss: 0.1, noticeDelay: 2},
	} {
		t.Run(name, func(t *testing.T) {
			b, random := newBare(standardLayout, 16<<20), rand.New(rand.NewPCG(1, 1))
			defer b.db.Close()
			uses := func(loss float64) *ebbv1.OutcomeUses {
				return &ebbv1.OutcomeUses{Uses: []*ebbv1.OutcomeUse{{Plan: "deep", Outcome: "complaints", MissingIsZero: true, LowerIsBetter: true, ToleratedLoss: &loss}}}
			}
			broken := func(loss float64) bool {
				all := &ebbv1.Estimates{}
				b.useNamed(all, uses(loss))
				return len(all.Guardrails) > 0 && all.Guardrails[0].Broken
			}
			const seconds, perSecond = 140, 500
			rows := make([]block.Block, seconds+c.noticeDelay+c.outcomeDelay)
			for second := range int64(seconds) {
				if second == c.followedFrom {
					b.apply(commandFollow.with(0, must(proto.Marshal(uses(0)))))
				}
				for i := range int64(perSecond) {
					a := token.Assignment{ID: token.ID{Seq: uint64(second*perSecond + i + 1)}, Issued: second, Plan: "deep", Probability: 0.75, SampleRate: 1}
					a.Treated = random.Float64() < a.Probability
					if a.Delivered = a.Treated; second < c.lostFrom || second >= c.lostUntil {
						rows[second+c.noticeDelay].Add(&uplift.Record{Assignment: a})
					}
					if a.Treated && random.Float64() < c.loss {
						rows[second+c.outcomeDelay].Add(&uplift.Record{Assignment: a, HasOutcome: true, Name: "complaints", Outcome: 1})
					}
				}
				if b.apply(rows[second].AppendTo(commandAppend.with(uint64(second+1)*uint64(time.Second), nil))); broken(c.loss) {
					t.Fatalf("after %d s, the true loss breaks the guardrail", second)
				}
			}
			if !broken(c.loss / 10) {
				t.Error("a tenth of the true loss does not break it")
			}
			saved, loaded := &b.store.estimators, newEstimators()
			must(0, loaded.decode(must(saved.encode())))
			if !maps.Equal(saved.named[0].Early.Newer, loaded.named[0].Early.Newer) {
				t.Error("a checkpoint changed the outcomes that wait for their notices")
			}
		})
	}
}

// The plan wins clicks that bring no orders. So among clickers alone, it seems to lose orders.
func TestAGuardrailCountsARequestOnlyByItsNotice(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, c := range map[string]struct {
		lostFrom int64 // seconds
		loss     float64
	}{
		"notices are lost":        {lostFrom: 10},
		"clicks overtake notices": {lostFrom: 1000},
		"the same, with a loss":   {lostFrom: 1000, loss: 0.1},
	} {
		t.Run(name, func(t *testing.T) {
			b, random := newBare(standardLayout, 16<<20), rand.New(rand.NewPCG(1, 1))
			defer b.db.Close()
			uses := &ebbv1.OutcomeUses{Uses: []*ebbv1.OutcomeUse{{Plan: "deep", Outcome: "orders", MissingIsZero: true, ToleratedLoss: new(0.01)}}}
			b.apply(commandUpgrade.with(0, nil))
			b.apply(commandFollow.with(0, must(proto.Marshal(uses))))
			var broken bool
			const seconds, perSecond = 60, 500
			for second := range int64(seconds) {
				var outcomes, notices block.Block
				for i := range int64(perSecond) {
					a := token.Assignment{ID: token.ID{Seq: uint64(second*perSecond + i + 1)}, Issued: second, Plan: "deep", Probability: 0.5, SampleRate: 1}
					clicks, orders, luck := 0.3, 0.2, random.Float64()
					if random.Float64() < a.Probability {
						a.Treated, a.Delivered, clicks, orders = true, true, 0.8, orders-c.loss
					}
					if second < c.lostFrom {
						notices.Add(&uplift.Record{Assignment: a})
					}
					if luck < clicks {
						outcomes.Add(&uplift.Record{Assignment: a, HasOutcome: true, Outcome: 1})
					}
					if luck < orders {
						outcomes.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Name: "orders", Outcome: 1})
					}
				}
				for _, rows := range []*block.Block{&outcomes, &notices, &notices} {
					b.apply(rows.AppendTo(commandAppend.with(uint64(second+1)*uint64(time.Second), nil)))
				}
				all := &ebbv1.Estimates{}
				b.useNamed(all, uses)
				broken = broken || len(all.Guardrails) > 0 && all.Guardrails[0].Broken
			}
			if broken != (c.loss > 0) {
				t.Errorf("broken: %v", broken)
			}
			estimates := func() *ebbv1.Estimates { return b.namedEstimator(readingOf(uses.Uses[0])).Estimates() }
			before := estimates()
			if e := before.Estimates[0]; e.Treated+e.Untreated > uint64(min(c.lostFrom, seconds)*perSecond) {
				t.Errorf("more requests count than had a notice: %v", e)
			}
			if must(0, b.Load(b.db)); !proto.Equal(estimates(), before) {
				t.Errorf("a restart changed %v to %v", before, estimates())
			}
			b.scan(t)
		})
	}
}

// A restore can bring estimators of named outcomes into a ledger that version 0.3 still opens.
func TestSideEntriesGoWithACheckpointOfVersion03(t *testing.T) {
	t.Parallel()
	notices, outcomes := requests(1, 2)
	b := bareWith(t, outcomes)
	b.apply(commandFollow.with(0, must(proto.Marshal(&ebbv1.OutcomeUses{Uses: []*ebbv1.OutcomeUse{{Plan: "deep", Outcome: "orders"}}}))))
	var late block.Block
	late.Add(&notices[1])
	b.apply(late.AppendTo(commandAppend.with(uint64(time.Second), nil)))
	must(0, get(b.db, sideKey(0), func([]byte) error { return nil }))

	s, batch := b.store, b.db.NewBatch()
	must(0, errors.Join(s.seal(batch), s.seen.save(batch, storeFormat), tableJournal.clear(batch)))
	s.meta.CheckpointBlocks, s.meta.CheckpointEntries = s.meta.Blocks, s.meta.Entries
	must(0, errors.Join(batch.Set(tableMeta.key(), encode(&s.meta), nil), batch.Commit(pebble.NoSync), batch.Close()))
	if err := b.Load(b.db); err != nil || len(b.scan(t)) != 1 {
		t.Errorf("after the second upgrade: %v", err)
	}
}

func TestTheRunningEstimateCountsAClickOnlyWithItsNotice(t *testing.T) {
	t.Parallel()
	for name, noticesCome := range map[string]bool{"an outage's notices are lost": false, "they come after its clicks": true} {
		t.Run(name, func(t *testing.T) {
			b, random := newBare(standardLayout, 16<<20), rand.New(rand.NewPCG(1, 1))
			defer b.db.Close()
			const downFrom, downUntil, perSecond = 20, 50, 400
			var notices, clicks, late block.Block
			for second := range int64(downUntil + 10) {
				down := second >= downFrom && second < downUntil
				for i := range int64(perSecond) {
					a := token.Assignment{ID: token.ID{Seq: uint64(second*perSecond + i + 1)}, Issued: second, Plan: "deep", Probability: 0.5, SampleRate: 1}
					a.Treated = random.Float64() < a.Probability
					if a.Delivered = a.Treated; !down {
						notices.Add(&uplift.Record{Assignment: a})
					} else if noticesCome {
						late.Add(&uplift.Record{Assignment: a})
					}
					if chance := random.Float64(); chance < 0.01 || a.Treated && chance < 0.11 {
						clicks.Add(&uplift.Record{Assignment: a, HasOutcome: true, Outcome: 1})
					}
				}
				for _, rows := range []*block.Block{&notices, &clicks, &late} {
					if !down {
						b.apply(rows.AppendTo(commandAppend.with(uint64(second+1)*uint64(time.Second), nil)))
						rows.Reset()
					}
				}
				if second >= downUntil {
					if e := b.estimator(true).Estimates().Estimates[0]; math.Abs(e.Uplift-0.1) > 0.025 {
						t.Fatalf("after %d s, an uplift of 0.1 reads as %v", second, e.Uplift)
					}
				}
			}
			got := b.estimator(true).Estimates()
			for range 2 { // From the journal, and then from a checkpoint.
				if loaded := must(loadStore(b.db, b.layout)).estimators; !proto.Equal(loaded.zero.Estimates(), got) || !maps.Equal(loaded.strays.Held.Newer, b.store.estimators.strays.Held.Newer) {
					t.Error("a restart changes the estimate, or the clicks that are held")
				}
				b.apply(commandClose.with(0, nil))
			}
		})
	}
}
