package advice

import (
	"math"
	"testing"

	"github.com/lanternfeed/ebb/internal/control/market"
)

func TestWorkThatCannotWaitIsLostAsErlangSays(t *testing.T) {
	const turns = 20
	for slots, lost := range map[float64]float64{1: 0.5, 2: 0.4, 4: 0.311, 16: 0.175} {
		var served float64
		for turn := range turns {
			q := newQueue(1, turn)
			q.mostParts = 1
			attempt := market.Attempt{Rate: 100 * slots, Value: 1, CostMs: 10, UsualMs: 10, AllowedMs: 10.001}
			served += q.replay([]market.Attempt{attempt}, cell{slots: slots, cores: slots})[0].classes[0].value / attempt.Rate / turns
		}
		if math.Abs(served+lost-1) > 0.02 {
			t.Errorf("%v slots lose %.3f, want %.3f", slots, 1-served, lost)
		}
	}
}

func TestAPlanThatMustRunInPartsNeedsSeveralSlots(t *testing.T) {
	attempts := []market.Attempt{{Rate: 0.1, Value: 10, CostMs: 40, UsualMs: 40, AllowedMs: 15}}
	for slots, want := range map[float64]float64{1: 0, 3: 0, 4: 1} {
		if got := newQueue(1, 0).replay(attempts, cell{slots: slots, cores: slots})[0].classes[0].value; math.Abs(got-want) > 0.01 {
			t.Errorf("%v slots deliver %v, want %v", slots, got, want)
		}
	}
}
