package governor

import (
	"math"
	"time"
)

// sample sums up some observations, and the seconds in which they were made.
type sample struct{ count, sum, squares, seconds float64 }

// shareSample is of observations that are 1 or 0.
func shareSample(ones, count, seconds float64) sample { return sample{count, ones, ones, seconds} }

func (s sample) mean() float64 { return ratio(s.sum, s.count) }

func (s sample) variance() float64 { return max(ratio(s.squares, s.count)-s.mean()*s.mean(), 0) }

func (s sample) rate() float64 { return ratio(s.count, s.seconds) }

func (s sample) span() time.Duration { return inSeconds(s.seconds) }

func (s sample) plus(other sample) sample {
	return sample{s.count + other.count, s.sum + other.sum, s.squares + other.squares, s.seconds + other.seconds}
}

// then adds next to what is left of s after next's time.
func (s sample) then(next sample, memory time.Duration) sample {
	return s.times(fade(next.span(), memory)).plus(next)
}

func (s sample) times(weight float64) sample {
	return sample{s.count * weight, s.sum * weight, s.squares * weight, s.seconds * weight}
}

// withMean moves every observation by the same amount.
func (s sample) withMean(mean float64) sample {
	return sample{s.count, s.count * mean, s.count * (s.variance() + mean*mean), s.seconds}
}

// higher returns whichever has the greater mean, of those that have any.
func higher(a, b sample) sample {
	if a.count == 0 || b.count > 0 && b.mean() > a.mean() {
		return b
	}
	return a
}

// fade is the share of evidence with the given memory that is left after elapsed.
func fade(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

// ratio is a/b, or 0 where there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b > 1e-12 {
		return a / b
	}
	return 0
}

func inSeconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
