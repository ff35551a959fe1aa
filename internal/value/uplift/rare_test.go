package uplift_test

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// rarely adds size to one enhanced reply in so many.
func (s *stream) rarely(size float64, every int) {
	s.post = func(r *uplift.Record) bool {
		if r.Delivered && s.random.IntN(every) == 0 {
			r.Outcome += size
		}
		return true
	}
}

func TestARareGainIsNeverReadAsHarm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		s := newStream(seed, seed%2 == 0, -0.5)
		s.Hint = 0
		s.rarely(500, 200)
		for range 30 {
			s.run(1)
			for _, got := range s.Estimates().Estimates {
				if got.High < 0 && !uplift.TooEarly(got) {
					t.Fatalf("seed %d, at %v: a gain of 2 reads as %v", seed, s.now, got)
				}
			}
		}
	}
}

func TestARareLossStillCountsOnceFewGetThePlan(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		s := newStream(seed, seed%2 == 0, 0.3)
		s.Hint = 0
		s.rarely(-200, 100)
		s.run(60)
		s.Probability = 0.01
		for range 20 {
			if s.run(4); s.estimate(t).Low > 0 {
				t.Fatalf("seed %d, at %v: a loss of 1.7 reads as %v", seed, s.now, s.estimate(t))
			}
		}
	}
}

func TestLargeOutcomesThatHaveEndedHideNoHarm(t *testing.T) {
	s := newStream(1, false, 1)
	s.run(15)
	s.rarely(1000, 50)
	s.run(6)
	s.post, s.gain = nil, -1
	if s.run(20); s.estimate(t).High >= 0 {
		t.Errorf("harm reads as %v", s.estimate(t))
	}
}
