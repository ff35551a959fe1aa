package room_test

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/room"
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

func TestRareCallersThatLeaveAtRandomAfterAWhileCostFewPlans(t *testing.T) {
	slowtest.Sweep(t)
	for seed := range uint64(3) {
		for _, s := range []roomtest.Service{{Fickle: 0.003, Patient: 20 * ms}, {Fickle: 0.003, Patient: 40 * ms}, {Fickle: 0.0001}} {
			s.PerSecond, s.Processes, s.Places, s.Plan = 100, 1, 1000, 50*ms
			if o := s.Run(seed+1, stating(1000)); o.Enhanced < 0.85 {
				t.Errorf("%+v: %+v", s, o)
			}
		}
	}
}

func TestOneCallerThatLeavesCostsFewPlans(t *testing.T) {
	var r room.Room
	shortened := 0
	for i := range 1000 {
		now := mono.Time(time.Second + time.Duration(i)*10*ms)
		seat, _ := r.Enter(now, now, "home", room.Signs{})
		if i == 100 {
			r.Deserted(now.Add(9*ms), seat.Place, room.DuringHold)
		}
		if r.Leave(now.Add(9*ms), &seat, 0); seat.Timeout > 0 {
			shortened++
		}
	}
	if shortened == 0 || shortened > 32 {
		t.Errorf("the holds of %d requests were shortened", shortened)
	}
}

func TestHoldsEndBeforeATimeoutThatStrikesAfterTheCall(t *testing.T) {
	slowtest.Sweep(t)
	for _, s := range []roomtest.Service{
		{PerSecond: 10, After: 45 * ms, AfterExactly: true}, {PerSecond: 200, After: 45 * ms, AfterExactly: true}, {PerSecond: 200, After: 45 * ms}, {PerSecond: 200, After: 30 * ms, AfterTail: true},
	} {
		s.Contexts, s.Hasty, s.Timeout, s.Holdout = true, 1, 90*ms, 0.02
		o := leaving(s)
		if t.Logf("%+v", o); o.Missed > 0.02 {
			t.Errorf("%+v: %+v", s, o)
		}
	}
}

func TestRequestsThatEndTogetherShowNoTimeout(t *testing.T) {
	slowtest.Sweep(t)
	for _, s := range []roomtest.Service{{After: 45 * ms, AfterExactly: true}, {After: 45 * ms}, {After: 3 * ms}, {After: 6 * ms}, {After: ms, AfterTail: true}, {After: 30 * ms, AfterTail: true}} {
		s.PerSecond, s.Contexts, s.Holdout = 20, true, 0.1
		if o := leaving(s); o.Enhanced < 0.89 {
			t.Errorf("%+v: %+v", s, o)
		}
	}
}

func TestNoHastyCallerAmongPatientOnesIsLostAfterTheCall(t *testing.T) {
	slowtest.Sweep(t)
	o := leaving(roomtest.Service{PerSecond: 200, After: 45 * ms, Contexts: true, Hasty: 0.3, Timeout: 90 * ms, Holdout: 0.02})
	knownbug.Shows(t, o.Missed > 0.02, "a context that its caller ends looks like one whose request has ended")
}

func TestARareTimeoutIsFoundToo(t *testing.T) {
	slowtest.Sweep(t)
	s := roomtest.Service{PerSecond: 200, Requests: 200000, Processes: 1, Places: 1000, Plan: 50 * ms, Hasty: 0.0005, Timeout: 40 * ms}
	o := s.Run(1, stating(1000))
	if o.Missed > 0.001 {
		t.Errorf("%+v", o)
	}
	knownbug.Shows(t, o.Missed > s.Hasty/2, "holds are shortened in proportion to the callers that they cost")
}
