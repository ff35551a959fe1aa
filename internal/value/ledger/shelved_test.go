package ledger

import (
	"errors"
	"fmt"
	"testing"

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
