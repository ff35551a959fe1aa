package uplift_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// returns reports whether a plan that did harm, and now has some gain, is acquitted within a minute.
func returns(t *testing.T, seed uint64, gain float64) bool {
	s := newStream(seed, false, -0.5)
	s.Hint = 0
	if s.run(20); !uplift.Harms(s.estimate(t)) {
		t.Fatalf("seed %d: the plan is not withdrawn", seed)
	}
	s.gain, s.Probability = gain, 0.1
	for range 60 {
		s.run(1)
		if e := s.estimate(t); e.Low > 0 && !e.Unproven {
			return true
		}
	}
	return false
}

func TestAPlanThatStillDoesALittleHarmDoesNotReturnByLuck(t *testing.T) {
	t.Parallel()
	var lucky int
	for seed := range slowtest.Seeds(100) {
		if returns(t, seed, -0.002) {
			lucky++
		}
		if !returns(t, seed, 0.2) {
			t.Errorf("seed %d: a plan that helps does not return", seed)
		}
	}
	if lucky > 1 {
		t.Errorf("it returned in %d runs", lucky)
	}
}

// This is expected to fail: journal/bugs/bug-rare-gain-withdraws-good-plan.md.
func TestAGainThatIsRarerThanOneIn2000IsNotReadAsHarm(t *testing.T) {
	t.Parallel()
	s := newStream(0, false, -0.5)
	s.Hint = 0
	s.rarely(10_000, 5000)
	s.run(120)
	e := s.estimate(t)
	knownbug.Shows(t, uplift.Harms(e) && !uplift.TooEarly(e), fmt.Sprintf("after %d replies, a gain of 1.5 reads as %.2f", e.Delivered, e.Uplift))
}

// This is expected to fail: journal/bugs/bug-harmful-plan-returns-after-restart.md.
func TestHarmInASegmentWithNoTermsOfItsOwnIsSeen(t *testing.T) {
	t.Parallel()
	s := newStream(0, false, 0)
	s.Hint, s.Unlisted = 0, true
	for range 20 {
		s.Segment, s.gain = "harmed", -1
		s.run(1)
		s.Segment, s.gain = "helped", 1
		s.run(2)
	}
	s.Segment = ""
	knownbug.Shows(t, !slices.ContainsFunc(s.Estimates().Estimates, uplift.Harms), fmt.Sprintf("a loss of 1 is part of a gain of %.2f", s.estimate(t).Uplift))
}
