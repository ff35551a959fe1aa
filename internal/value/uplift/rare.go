package uplift

import (
	"math"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A size of outcome is real once an arm has had it leastRepeats times, no more than rarestGap
	// outcomes apart on average, and until it has stayed away for endedGaps times its usual gap.
	leastRepeats, rarestGap, endedGaps = 3, 2000, 20
	// mostPull is how far, in widths of the usual range, a real size may move its arm's mean.
	mostPull = 10
	// Evidence is early until it has earlyReplies or has lasted for earlyFor. Its window includes all of the open stretch.
	earlyReplies, earlyFor = 2000, 12 * time.Second
)

// repeats tells one arm's rare outcomes from wild ones: they keep coming. Its clock is the arm's own
// count of outcomes, so serving a plan to fewer requests does not make its rare outcomes look ended.
type repeats struct {
	Outcomes int64
	Sizes    [16]repeat
}

// A repeat follows the outcomes that lie on one side of their predictions, by about the same distance.
type repeat struct {
	Class              sizeClass
	Latest             float64
	Count, First, Last int64
}

// A sizeClass holds distances within a factor of four.
type sizeClass struct {
	Below bool
	Power int
}

func (r *repeat) gap() float64 {
	if r.Count < leastRepeats {
		return rarestGap
	}
	return float64(r.Last-r.First) / float64(r.Count-1)
}

// absence is how many of its usual gaps r has stayed away for.
func (r *repeat) absence(outcomes int64) float64 {
	if r.Count == 0 {
		return math.Inf(1)
	}
	return float64(outcomes-r.Last) / min(r.gap(), rarestGap)
}

func (s *repeats) learn(outcome, predicted float64) {
	s.Outcomes++
	_, power := math.Frexp(outcome - predicted)
	class := sizeClass{outcome < predicted, power >> 1}
	r := s.place(class)
	if r.Class != class || r.absence(s.Outcomes) > endedGaps {
		*r = repeat{Class: class, First: s.Outcomes}
	}
	r.Latest, r.Count, r.Last = outcome, r.Count+1, s.Outcomes
}

// place returns the class's entry, or else the one to give up for it: an ended one, or the nearest.
func (s *repeats) place(class sizeClass) *repeat {
	for i := range s.Sizes {
		if s.Sizes[i].Class == class {
			return &s.Sizes[i]
		}
	}
	nearest := &s.Sizes[0]
	for i := range s.Sizes {
		r := &s.Sizes[i]
		if r.absence(s.Outcomes) > endedGaps {
			return r
		}
		if r.Class.Power < nearest.Class.Power {
			nearest = r
		}
	}
	return nearest
}

// reach is the usual range, widened to the sizes that are real.
func (s *repeats) reach(usual extremes) extremes {
	reach := usual
	for i := range s.Sizes {
		r := &s.Sizes[i]
		beyond := max(r.Latest-usual.High, usual.Low-r.Latest)
		if r.Count >= leastRepeats && r.gap() <= rarestGap && r.absence(s.Outcomes) <= endedGaps && beyond <= mostPull*usual.width()*r.gap() {
			reach = reach.with(r.Latest)
		}
	}
	return reach
}

// outcomes is the range of a cell's real outcomes. It is the same for both arms, so that it favors neither.
func (w *watch) outcomes(usual extremes) extremes {
	enhanced := w.Enhanced.reach(usual)
	return w.Plain.reach(usual).with(enhanced.Low).with(enhanced.High)
}

// tameOutcome notes the outcome that was posted for r, and returns what it counts for.
func (w *watch) tameOutcome(r *Record, posted, predicted float64, usual extremes) float64 {
	arm := &w.Plain
	if r.Treated && r.Delivered {
		arm = &w.Enhanced
	}
	arm.learn(posted, predicted)
	if usual.clip(posted) == posted {
		return posted
	}
	return w.outcomes(usual).clip(posted)
}

// TooEarly reports whether e shows a loss before a plan's late or rare gains could have come.
// Acting on it would stop the records that could show them.
func TooEarly(e *ebbv1.Estimate) bool {
	return e.Premature || (e.High < 0 || e.HarmsServed) && e.Delivered > 0 && e.Delivered < earlyReplies && e.WindowSeconds < (earlyFor+stretch).Seconds()
}

// Harms reports whether e is reason to withdraw a plan: harm is proven, and has not ended.
func Harms(e *ebbv1.Estimate) bool { return e.HarmsServed || e.High < 0 && !e.HarmUnproven }
