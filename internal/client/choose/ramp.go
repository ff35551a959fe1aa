package choose

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Ramp is a quantity that falls at once and rises gradually. What it may rise
// to at once wears off at the same pace, so a short dip is quickly undone and a
// long one is not. The zero Ramp stands at zero.
type Ramp struct {
	from, to float64
	perNs    float64
	start    mono.Time
}

// Set heads for a new target, at a pace that covers the whole of it in over.
func (r *Ramp) Set(now mono.Time, to float64, over time.Duration) {
	from := r.reach(now)
	*r = Ramp{from: from, to: to, perNs: max(from, to) / float64(over), start: now}
}

// Jump goes to a value with no ramp.
func (r *Ramp) Jump(to float64) { *r = Ramp{from: to, to: to} }

// At returns the value at a time.
func (r *Ramp) At(now mono.Time) float64 {
	if r.from >= r.to {
		return r.to
	}
	return r.reach(now)
}

func (r *Ramp) reach(now mono.Time) float64 {
	moved := r.perNs * float64(max(now-r.start, 0))
	if r.from > r.to {
		return max(r.to, r.from-moved)
	}
	return min(r.to, r.from+moved)
}
