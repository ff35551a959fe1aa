package harm

import (
	"math"
	"slices"
)

// A tally has a sum for each time, over the requests that took at least so long. Its bins are those of clients' reports:
// 32 equal parts of each octave of microseconds. A place counts bins, and may lie within one. The zero value is empty.
type tally struct {
	first int
	// from is by bin. Each earlier bin has the same as the first, and each later one has nothing.
	from []float64
}

const (
	binBits, microsecond = 52 - 5, 1e-6
	// lastBin is over an hour.
	lastBin = 32 * 32
)

func binOf(seconds float64) int {
	return min(int((math.Float64bits(max(seconds/microsecond, 1))-math.Float64bits(1))>>binBits), lastBin)
}

func secondsAt(place float64) float64 {
	return microsecond * math.Float64frombits(math.Float64bits(1)+uint64(place*(1<<binBits)))
}

func tallyOf(times Times) (t tally) {
	if len(times) == 0 {
		return t
	}
	t.first = binOf(times[0].Seconds)
	t.from = make([]float64, binOf(times[len(times)-1].Seconds)-t.first+1)
	for _, b := range times {
		t.from[binOf(b.Seconds)-t.first] += b.Count
	}
	for i := len(t.from) - 2; i >= 0; i-- {
		t.from[i] += t.from[i+1]
	}
	return t
}

func (t tally) mapped(f func(float64) float64) tally {
	t.from = slices.Clone(t.from)
	for i, x := range t.from {
		t.from[i] = f(x)
	}
	return t
}

func (t tally) at(bin int) float64 {
	if i := max(bin-t.first, 0); i < len(t.from) {
		return t.from[i]
	}
	return 0
}

func (t tally) all() float64 { return t.at(t.first) }

func (t *tally) add(more tally) {
	if len(more.from) == 0 {
		return
	} else if len(t.from) == 0 {
		t.first = more.first
	}
	first, end := min(t.first, more.first), more.first+len(more.from)
	if had := *t; first < t.first || end > t.first+len(t.from) {
		*t = tally{first, make([]float64, max(end, had.first+len(had.from))-first)}
		for i := range t.from {
			t.from[i] = had.at(first + i)
		}
	}
	for bin := first; bin < end; bin++ {
		t.from[bin-first] += more.at(bin)
	}
}

func (t tally) over(place float64) float64 {
	bin, within := math.Modf(place)
	return (1-within)*t.at(int(bin)) + within*t.at(int(bin)+1)
}

// place is the one that a share of all are over. The tally must not be empty.
func (t tally) place(share float64) float64 {
	return t.crossing(func(bin int) float64 { return t.at(bin) - share*t.all() })
}

// crossing is the first place at which a function of bins falls to zero, within the tally's range.
func (t tally) crossing(f func(bin int) float64) float64 {
	before := f(t.first)
	for bin := t.first; bin < t.first+len(t.from); bin++ {
		after := f(bin + 1)
		if before <= 0 {
			return float64(bin)
		} else if after <= 0 {
			return float64(bin) + before/(before-after)
		}
		before = after
	}
	return float64(t.first + len(t.from))
}
