package ledger

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Half of the attempts are delivered. Each such reply adds 2 to watch_time, and 0.1 complaints until the plan is mended.
func TestAGuardrailIsBrokenOnlyPastItsToleratedLoss(t *testing.T) {
	t.Parallel()
	b, random := newBare(standardLayout, 16<<20), rand.New(rand.NewPCG(1, 1))
	defer b.db.Close()
	uses := func(loss float64) *ebbv1.OutcomeUses {
		return &ebbv1.OutcomeUses{Uses: []*ebbv1.OutcomeUse{
			{Plan: "Deep", Outcome: "watch_time"},
			{Plan: "Deep", Outcome: "complaints", MissingIsZero: true, LowerIsBetter: true, ToleratedLoss: &loss},
		}}
	}
	b.apply(commandFollow.with(0, must(proto.Marshal(uses(0)))))
	look := func(loss float64) (all *ebbv1.Estimates, verdict *ebbv1.GuardrailVerdict) {
		all = &ebbv1.Estimates{Estimates: []*ebbv1.Estimate{{Plan: "deep", Uplift: -1}}}
		if b.useNamed(all, uses(loss)); len(all.Guardrails) > 0 {
			verdict = all.Guardrails[0]
		}
		return all, verdict
	}
	var second int64
	run := func(seconds int64, harm float64) {
		for end := second + seconds; second < end; second++ {
			var rows block.Block
			for i := range int64(300) {
				a := token.Assignment{ID: token.ID{Seq: uint64(second*300 + i + 1)}, Issued: second, Plan: "deep", Probability: 0.75, SampleRate: 1}
				a.Treated = random.Float64() < a.Probability
				gain, complaints := 0.0, 0.02
				if a.Delivered = a.Treated && random.IntN(2) == 0; a.Delivered {
					gain, complaints = 2, complaints+harm
				}
				rows.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Name: "watch_time", Outcome: gain + random.NormFloat64()})
				if rows.Add(&uplift.Record{Assignment: a}); random.Float64() < complaints {
					rows.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Name: "complaints", Outcome: 1})
				}
			}
			b.apply(rows.AppendTo(commandAppend.with(uint64(second+1)*uint64(time.Second), nil)))
			if _, verdict := look(0.1); verdict.GetBroken() {
				t.Fatalf("after %d s, the true loss breaks the guardrail", second)
			}
		}
	}
	run(150, 0.1)
	before, _ := look(0.05)
	must(0, b.Load(b.db))
	if all, verdict := look(0.05); !verdict.GetBroken() || !proto.Equal(all, before) || len(all.Estimates) != 1 || math.Abs(all.Estimates[0].Uplift-2) > 0.2 {
		t.Errorf("at half of the loss, after a restart: %v", all)
	}
	if _, verdict := look(0.15); !verdict.GetKept() {
		t.Errorf("with room to spare: %v", verdict)
	}
	run(150, 0)
	if _, verdict := look(0.05); !verdict.GetKept() {
		t.Errorf("once the plan is mended: %v", verdict)
	}
}
