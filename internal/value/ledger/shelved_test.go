package ledger

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAnOutcomeThatIsDroppedAndFollowedAgainKeepsItsEstimates(t *testing.T) {
	uses := &ebbv1.OutcomeUses{Uses: []*ebbv1.OutcomeUse{{Plan: "deep", Outcome: "click"}}}
	e, restarted := newEstimators(), newEstimators()
	e.follow(toFollow(uses))
	learned := e.named[0].Estimator
	e.follow(nil)
	saved, err := e.encode()
	if err = errors.Join(err, restarted.decode(saved)); err != nil || len(restarted.named) != 0 || len(restarted.shelved) != 1 {
		t.Errorf("after a restart, %d outcomes are followed and %d shelved: %v", len(restarted.named), len(restarted.shelved), err)
	}
	if e.follow(toFollow(uses)); e.named[0].Estimator != learned {
		t.Error("the outcome starts afresh")
	}
	for i := range 3 * leastShelved {
		e.follow([]*followed{{Outcome: reading{Name: fmt.Sprint(i)}, Plans: map[string]bool{"deep": true}}})
	}
	if len(e.shelved) != leastShelved {
		t.Errorf("%d outcomes are shelved", len(e.shelved))
	}
}

func TestAnOutcomeThatIsFirstFollowedAfterAnImportKeepsNoGuardrailOnABacklog(t *testing.T) {
	t.Parallel()
	const imported, seconds, perSecond = time.Hour, 20, 400
	uses := &ebbv1.OutcomeUses{Uses: []*ebbv1.OutcomeUse{{Plan: "deep", Outcome: "click", ToleratedLoss: new(0.1)}}}
	// kept says whether 20 s of requests keep the guardrail, if they arrive over some time after the import.
	kept := func(over time.Duration) bool {
		e, random := newEstimators(), rand.New(rand.NewPCG(1, 1))
		e.restoredAt(imported)
		e.follow(toFollow(uses))
		for i := range seconds * perSecond {
			at := imported + time.Second + over*time.Duration(i)/(seconds*perSecond)
			a := token.Assignment{Plan: "deep", Probability: 0.5, SampleRate: 1, Issued: int64(i / perSecond), Treated: random.IntN(2) == 0}
			a.Delivered = a.Treated
			e.observeNamed(at, &uplift.Record{Assignment: a, First: true}, true)
			e.observeNamed(at, &uplift.Record{Assignment: a, Name: "click", HasOutcome: true, Outcome: 1 + random.Float64()/4}, true)
		}
		return slices.ContainsFunc(e.named[0].Estimator.Guardrails(map[string]float64{"deep": 0.1}), (*ebbv1.GuardrailVerdict).GetKept)
	}
	if live, backlog := kept(seconds*time.Second), kept(6*time.Second); !live || backlog {
		t.Errorf("live requests keep it: %v, and those from before the import: %v", live, backlog)
	}
}
