package choose

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Stalls is what a process has seen of its own lateness, as under a CPU quota or beside a busy neighbor.
// A reply that it holds then leaves late, and the CPU that plans take is baseline's. The leader sees
// only the whole fleet, and takes seconds, so each process holds its own plans back.
//
// Entry i is for the stalls of at least leastStall doubled i times. The zero value has seen none.
type Stalls [stallClasses]stallClass

type stallClass struct {
	// last is when the latest stall ended. It left the share of requests that doubles to all in recovery.
	last     mono.Time
	recovery time.Duration
}

// With returns s after a stall that has just ended, and whether that is long enough to count.
func (s Stalls) With(now mono.Time, length time.Duration) (_ Stalls, counts bool) {
	for i := range s {
		if length < leastStall<<i {
			break
		}
		c := &s[i]
		// A lone pause is over before anything could be done about it.
		if left := c.left(now); left > 0 || c.last != 0 && now.Add(-length).Sub(c.last) < stallsApart {
			c.recovery = min(left+stallHalvings*stallDoubles, mostStallHalvings*stallDoubles)
		} else {
			c.recovery = 0
		}
		c.last = now
	}
	return s, length >= leastStall
}

func (c *stallClass) left(now mono.Time) time.Duration { return c.recovery - max(now.Sub(c.last), 0) }

// share is the part of the requests with a cutoff that may be considered for a plan. s may be nil.
func (s *Stalls) share(now mono.Time, cutoff time.Duration) float64 {
	if s == nil {
		return 1
	}
	i := 0
	for i+1 < len(s) && leastStall<<(i+1) <= cutoff/stallsInCutoff {
		i++
	}
	if left := s[i].left(now); left > 0 {
		return math.Exp2(-left.Seconds() / stallDoubles.Seconds())
	}
	return 1
}
