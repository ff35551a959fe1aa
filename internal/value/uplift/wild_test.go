package uplift_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A stream feeds one cell 400 requests a second. Outcomes are about 5, plus gain if treated.
type stream struct {
	*uplift.Estimator
	token.Assignment
	random *rand.Rand
	now    time.Duration
	gain   float64
	ahead  int64 // seconds by which tokens are dated ahead
	// post may change an outcome's record, and says whether to post it now.
	post func(r *uplift.Record) bool
}

func newStream(seed uint64, missingIsZero bool, gain float64) *stream {
	return &stream{
		Estimator: uplift.New(missingIsZero), random: rand.New(rand.NewPCG(seed, 1)), gain: gain,
		Assignment: token.Assignment{Segment: "s", Plan: "p", Probability: 0.9, SampleRate: 1, Hint: 1, Level: 1},
	}
}

func (s *stream) run(seconds int) {
	for range 400 * seconds {
		s.now += time.Second / 400
		r := uplift.Record{Assignment: s.Assignment, HasOutcome: true, Outcome: 5 + s.random.NormFloat64()/2}
		if r.Issued, r.Treated = s.ahead+int64(s.now/time.Second), s.random.Float64() < r.Probability; r.Treated {
			r.Delivered, r.Outcome = true, r.Outcome+s.gain
		}
		posted := s.post == nil || s.post(&r)
		s.Observe(s.now, &uplift.Record{Assignment: r.Assignment, First: true})
		if posted {
			s.Observe(s.now, &r)
		}
	}
}

func (s *stream) estimate(t *testing.T) *ebbv1.Estimate {
	t.Helper()
	return find(t, s.Estimator, s.Segment, s.Plan)
}

func TestWildNumbersSpoilNoStoredEstimate(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	outcome := func(r *uplift.Record) { r.Outcome = 1.8e12 }
	hint := func(r *uplift.Record) { r.Hint, r.Level = 1e30, 1e30 }
	for name, c := range map[string]struct {
		spoil          func(*uplift.Record)
		after, seconds int
		every          int // One request in so many is spoilt,
		heldOut        bool
	}{
		"one outcome":                {outcome, 15, 1, 1000, false},
		"one held-out outcome":       {outcome, 15, 1, 1000, true},
		"one of the first outcomes":  {outcome, 0, 1, 1000, true},
		"a burst of outcomes":        {outcome, 15, 6, 11, false},
		"a minute of outcomes":       {outcome, 15, 60, 11, false},
		"a burst of hints":           {hint, 15, 6, 11, false},
		"a minute of all hints":      {hint, 15, 60, 1, false},
		"hints from the very outset": {hint, 0, 6, 2, false},
	} {
		for _, missingIsZero := range []bool{false, true} {
			s, n := newStream(1, missingIsZero, 1), 0
			s.run(c.after)
			s.post = func(r *uplift.Record) bool {
				if c.heldOut && r.Treated {
					return true
				}
				if n++; (n-1)%c.every == 0 {
					c.spoil(r)
				}
				return true
			}
			s.run(c.seconds)
			s.post = nil
			s.run(30)
			if got := s.estimate(t); math.Abs(got.A+got.B+got.C-1) > 0.5 || got.Low <= 0 {
				t.Errorf("%s, missing is zero %v: a gain of 1 reads as %v", name, missingIsZero, got)
			}
			s.gain = -1
			if s.run(20); s.estimate(t).High >= 0 {
				t.Errorf("%s, missing is zero %v: harm reads as %v", name, missingIsZero, s.estimate(t))
			}
		}
	}
}

func TestAGrossEffectOnFewRequestsIsNotTakenForWild(t *testing.T) {
	for _, gain := range []float64{-1000, 1000} {
		s := newStream(1, false, gain)
		s.Probability = 0.002
		if s.run(60); s.estimate(t).Low*gain <= 0 || s.estimate(t).High*gain <= 0 {
			t.Errorf("a gain of %v reads as %v", gain, s.estimate(t))
		}
	}
}

func TestTheWaitForABatchOfOutcomesChangesNoEstimate(t *testing.T) {
	t.Parallel()
	for _, missingIsZero := range []bool{false, true} {
		s := newStream(1, missingIsZero, -2)
		s.Probability = 0.5
		var batch []uplift.Record
		s.post = func(r *uplift.Record) bool {
			batch = append(batch, *r)
			return false
		}
		if s.run(40); len(s.Estimates().Estimates) > 0 {
			t.Errorf("missing is zero %v: before any outcome, %v", missingIsZero, s.Estimates())
		}
		for range 3 {
			for i := range batch {
				s.Observe(s.now, &batch[i])
			}
			batch = nil
			for range 2 {
				s.run(30)
				if got := s.estimate(t); math.Abs(got.Uplift+2) > 0.5 || got.High >= 0 || got.Bias != ebbv1.Bias_BIAS_NONE {
					t.Errorf("missing is zero %v, at %v: %v", missingIsZero, s.now, got)
				}
			}
		}
	}
}

func TestAFewLopsidedOutcomesAreSeenAsSoonAsInAReport(t *testing.T) {
	s := newStream(1, false, 0)
	s.post = func(r *uplift.Record) bool { return !r.Treated || r.Outcome < 5.82 } // All but the best 5%.
	if s.run(3); !s.estimate(t).Suspect {
		t.Errorf("at first: %v", s.estimate(t))
	}
	if s.run(27); s.estimate(t).Bias != ebbv1.Bias_BIAS_UNEVEN {
		t.Errorf("later: %v", s.estimate(t))
	}
}

func TestSamplingNeitherNarrowsIntervalsNorRaisesAlarms(t *testing.T) {
	whole, sampled := newStream(1, false, 2), newStream(1, false, 2)
	sampled.SampleRate = 0.1
	whole.run(10)
	sampled.run(10)
	if a, b := whole.estimate(t), sampled.estimate(t); math.Abs((b.High-b.Low)/(a.High-a.Low)-1) > 0.02 {
		t.Errorf("the same records give %v, and as a sample %v", a, b)
	}
}

func TestOutcomesLostAtRandomRaiseNoAlarm(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		s := newStream(seed, false, 0)
		s.Probability, s.SampleRate = 0.98, 0.2
		s.post = func(*uplift.Record) bool { return s.random.Float64() > 0.01*float64(seed) }
		for range 10 {
			if s.run(1); s.now > 3*time.Second && s.estimate(t).Bias != ebbv1.Bias_BIAS_NONE {
				t.Fatalf("seed %d: %v", seed, s.estimate(t))
			}
		}
	}
}

func TestHintsAloneProveNoGain(t *testing.T) {
	s := newStream(1, false, 0)
	s.Hint = 0.001
	if s.run(2); !s.estimate(t).Unproven {
		t.Errorf("with no gain: %v", s.estimate(t))
	}
	s.gain = 1
	if s.run(10); s.estimate(t).Unproven {
		t.Errorf("with a gain: %v", s.estimate(t))
	}
}

func TestSpellingsOfANameAreMeasuredTogether(t *testing.T) {
	e, tally, random := uplift.New(false), uplift.NewTally(false), rand.New(rand.NewPCG(1, 1))
	for _, names := range [][2]string{{"US", "heavy"}, {"us", "heavy"}, {"Us ", "Heavy"}} {
		trial(500, token.Assignment{Segment: names[0], Plan: names[1], Probability: 0.5}, random,
			func(float64) (float64, bool) { return random.NormFloat64(), true },
			func(r *uplift.Record) {
				e.Observe(time.Second, r)
				_ = tally.Add(r)
			})
	}
	if got := find(t, e, "Us ", "Heavy"); got.Treated+got.Untreated < 1200 || len(tally.Plans()) != 1 {
		t.Error(got, fmt.Sprint(tally.Plans()))
	}
}

// harmShowsBeside reports whether harm is seen while one outcome in 11 is always wild.
func harmShowsBeside(t *testing.T, wild float64, missingIsZero bool) bool {
	s := newStream(1, missingIsZero, 1)
	s.post = func(r *uplift.Record) bool {
		if s.random.IntN(11) == 0 {
			r.Outcome = wild
		}
		return true
	}
	s.run(30)
	s.gain = -1
	s.run(30)
	return s.estimate(t).High < 0
}

func TestAnEndlessStreamOfAbsurdOutcomesHidesNoHarm(t *testing.T) {
	t.Parallel()
	for _, wild := range []float64{1.8e12, -1.8e9} {
		if !harmShowsBeside(t, wild, wild < 0) {
			t.Errorf("outcomes of %v hide the harm", wild)
		}
	}
}

// This test is expected to fail. It shows a limit that docs/value.md states: real purchases
// among small rewards would give the same records.
func TestAnEndlessStreamOfLargeOutcomesHidesNoHarm(t *testing.T) {
	knownbug.Shows(t, !harmShowsBeside(t, 86_400, false), "such outcomes count as real")
}
