package room_test

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/client/room/roomtest"
)

func leaving(s roomtest.Service) roomtest.Outcome {
	s.Processes, s.Places, s.Plan, s.Requests = 1, 1000, 50*ms, 20000
	return s.Run(4, stating(1000))
}

func TestHoldsEndBeforeATimeoutThatCallersHaveShown(t *testing.T) {
	for _, s := range []roomtest.Service{
		{PerSecond: 10, Hasty: 1}, {PerSecond: 200, Hasty: 1}, {PerSecond: 200, Hasty: 0.02}, {PerSecond: 200, Hasty: 0.02, Fickle: 0.02}, {PerSecond: 200, Hasty: 0.5, Fickle: 0.3},
	} {
		s.Timeout = 40 * ms
		if o := leaving(s); o.Missed > 0.001 {
			t.Errorf("%+v: %+v", s, o)
		}
	}
}

func TestCallersThatLeaveAtRandomCostFewPlans(t *testing.T) {
	for _, perSecond := range []float64{10, 200} {
		for _, fickle := range []float64{0.001, 0.02, 0.3} {
			stayed := 1 - fickle/2 // until their plans had finished
			if o := leaving(roomtest.Service{PerSecond: perSecond, Fickle: fickle}); o.Enhanced < 0.85*stayed {
				t.Errorf("with %v of %v a second: %+v", fickle, perSecond, o)
			}
		}
	}
}
