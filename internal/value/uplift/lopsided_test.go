package uplift_test

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// losing loses a share of the enhanced replies' outcomes.
func (s *stream) losing(share float64) {
	s.post = func(r *uplift.Record) bool { return !r.Treated || s.random.Float64() >= share }
}

func TestAnEstimateReturnsOnceOutcomesAreEvenAgain(t *testing.T) {
	t.Parallel()
	for _, ends := range []bool{false, true} {
		s := newStream(1, false, -1)
		s.losing(0.4)
		s.run(30)
		if s.Probability, s.gain = 0.02, 0.3; ends {
			s.post = nil
		}
		s.run(60)
		if got := s.estimate(t); (got.Bias == ebbv1.Bias_BIAS_NONE && got.Low > 0 && !got.Unproven) != ends || got.HelpsAnyway {
			t.Errorf("the loss ends %v: %v", ends, got)
		}
	}
}

func TestAnEffectTooLargeForMissingOutcomesToExplainIsShown(t *testing.T) {
	t.Parallel()
	for _, gain := range []float64{-2, 2} {
		s := newStream(1, false, gain)
		s.Probability = 0.1
		s.losing(0.1)
		s.run(30)
		if got := s.estimate(t); got.Bias != ebbv1.Bias_BIAS_UNEVEN || got.HelpsAnyway != (gain > 0) || got.HarmsAnyway != (gain < 0) {
			t.Errorf("a gain of %v reads as %v", gain, got)
		}
	}
}

func TestAnEffectThatMissingOutcomesMakeIsNeverShown(t *testing.T) {
	t.Parallel()
	for i, posted := range []func(y float64) bool{
		func(y float64) bool { return y > 4.2 },
		func(y float64) bool { return y > 5.3 },
		func(y float64) bool { return y < 5.8 },
		func(y float64) bool { return y < 4.7 },
	} {
		for _, treated := range []bool{false, true} {
			s := newStream(uint64(i), false, 0)
			s.post = func(r *uplift.Record) bool { return r.Treated != treated || posted(r.Outcome) }
			for range 15 {
				s.run(2)
				for _, got := range s.Estimates().Estimates {
					if got.HelpsAnyway || got.HarmsAnyway {
						t.Fatalf("loss %d, of the treated %v: %v", i, treated, got)
					}
				}
			}
		}
	}
}

// This test is expected to fail. It shows a limit that docs/value.md states: a plan that truly
// gained would give the same records.
func TestAPlanThatChangesOnlyWhichOutcomesGoMissingShowsNoGain(t *testing.T) {
	s := newStream(1, false, 0)
	s.post = func(r *uplift.Record) bool {
		if r.Treated {
			return r.Outcome > 4.58 // All but the worst fifth.
		}
		return s.random.IntN(5) > 0
	}
	s.run(10)
	knownbug.Shows(t, s.estimate(t).Low > 0 && s.estimate(t).Bias == ebbv1.Bias_BIAS_NONE, "both arms get as many outcomes")
}

func TestLopsidedOutcomesShowWhateverTheClockHasDone(t *testing.T) {
	t.Parallel()
	const month = 30 * 24 * 3600
	for _, c := range []struct {
		by          int64
		from, until int // seconds
	}{{month, 4, 6}, {3600, 0, 2}, {-month, 4, 100}} {
		s := newStream(1, false, 0)
		for second := range 40 {
			if s.ahead = 2 * month; second >= c.from && second < c.until {
				s.ahead += c.by
			}
			if second == 20 {
				s.losing(0.05)
			}
			s.run(1)
		}
		if got := s.estimate(t); got.Bias != ebbv1.Bias_BIAS_UNEVEN || !got.Suspect {
			t.Errorf("after a step of %+v the estimate is %v", c, got)
		}
	}
}
