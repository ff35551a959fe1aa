package uplift

import (
	"math"
	"slices"
	"time"
)

const (
	// A span rests on its last spanWindows windows, and on no fewer than leastWindows.
	spanWindows, leastWindows = 9, 2
	// A window lasts for a stretch, and for windowNumbers that are not zero. The first ones do
	// not wait for the time, so that a span is known early.
	windowNumbers = 100
	// A number counts for at most spanSlack widths beyond the span.
	spanSlack = 2
	// A number that is absurdRatio times the median one, and times 1, is in no span however often it comes.
	absurdRatio = 1e6
	// The median moves by medianStep towards each number.
	medianStep = 1.02
	// leastWidth is a share of the numbers' size. It lets numbers that were all equal begin to differ.
	leastWidth = 0.01
)

// A span is the range that numbers usually keep to: the median of recent windows' extremes. Wild
// numbers do not move it, however many and however large, unless they go on for most of its windows.
// A lasting change of any size is followed in full after that time.
type span struct {
	Usual   extremes
	Past    [spanWindows]extremes
	Windows int
	Median  float64 // Of the sizes of the numbers that are not zero, or 1 if that is more.

	// The open window.
	Open    extremes
	Opened  time.Duration
	Any     bool
	Numbers int
}

type extremes struct{ Low, High float64 }

func (e extremes) with(x float64) extremes { return extremes{min(e.Low, x), max(e.High, x)} }
func (e extremes) size() float64           { return max(-e.Low, e.High) }
func (e extremes) width() float64          { return max(e.High-e.Low, leastWidth*e.size()) }

// absurd notes x, and reports whether it can be no measure of the same thing as most others.
func (s *span) absurd(x float64) bool {
	switch size := max(math.Abs(x), 1); {
	case x == 0:
	case s.Median == 0:
		s.Median = size
	case size > s.Median:
		s.Median *= medianStep
	default:
		s.Median = max(s.Median/medianStep, size)
	}
	return math.Abs(x) > absurdRatio*s.Median
}

func (s *span) learn(now time.Duration, x float64) {
	if s.absurd(x) {
		return
	}
	if !s.Any {
		s.Open, s.Opened, s.Any = extremes{x, x}, now, true
	}
	s.Open = s.Open.with(x)
	if x != 0 {
		s.Numbers++
	}
	if s.Numbers < windowNumbers || s.Windows >= spanWindows && now-s.Opened < stretch {
		return
	}
	s.Past[s.Windows%spanWindows] = s.Open
	s.Windows, s.Any, s.Numbers = s.Windows+1, false, 0
	var lows, highs []float64
	for _, e := range s.Past[:min(s.Windows, spanWindows)] {
		lows, highs = append(lows, -e.Low), append(highs, e.High)
	}
	slices.Sort(lows)
	slices.Sort(highs)
	middle := (len(lows) - 1) / 2
	s.Usual = extremes{-lows[middle], highs[middle]}
}

// usual has no ends until enough numbers have come.
func (s *span) usual() extremes {
	if s.Windows < leastWindows {
		return extremes{math.Inf(-1), math.Inf(1)}
	}
	return s.Usual
}

// clip keeps the order of numbers, and so the sign of an effect on all of them.
func (e extremes) clip(x float64) float64 {
	slack := spanSlack * e.width()
	return min(max(x, e.Low-slack), e.High+slack)
}

func (s *span) clip(x float64) float64 { return s.usual().clip(x) }
