package choose

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Stalls is what a process has seen of its own lateness, as under a CPU quota or beside a busy neighbor.
// A reply that it holds then leaves late, and the CPU that plans take is baseline's. The leader sees
// only the whole fleet, and takes seconds, so each process holds its own plans back. A hypervisor's pauses
// are left out, since they seldom follow the process's work. They are the trials' to judge.
//
// Entry i is for the stalls of at least leastStall doubled i times. The zero value has seen none.
type Stalls [stallClasses]stallClass

type stallClass struct {
	// short is the sum of the stalls that are not yet a whole one, as of shortAt.
	short   time.Duration
	shortAt mono.Time
	// last is when the latest whole stall ended. It left the share of requests that doubles to all in recovery.
	last     mono.Time
	recovery time.Duration
	// Until wary, a lone one counts too.
	wary mono.Time
}

// With returns s after a stall that has just ended, and whether that is long enough to count.
func (s Stalls) With(now mono.Time, length time.Duration) (_ Stalls, counts bool) {
	for i := range s {
		// One that overlaps the last is the same stall, as another timer saw it.
		if length >= leastStall<<i && (s[i].shortAt == 0 || now.Add(-length) >= s[i].shortAt) && s[i].makesWhole(now, length) {
			s[i].holdBack(now, length)
		}
	}
	return s, length >= leastStall
}

// makesWhole adds a stall to the sum. What harms p99 is the share of the time that is lost, and not how often some is.
func (c *stallClass) makesWhole(now mono.Time, length time.Duration) bool {
	forgiven := time.Duration(harmlessStalls * float64(now.Sub(c.shortAt)))
	if c.short, c.shortAt = max(c.short-forgiven, 0)+length, now; c.short < wholeStall {
		return false
	}
	c.short = 0
	return true
}

// holdBack takes a whole stall. A lone pause is over before anything could be done about it.
func (c *stallClass) holdBack(now mono.Time, length time.Duration) {
	if c.last != 0 && now.Add(-length).Sub(c.last) < stallsApart {
		c.wary = now.Add(stallHalvings * stallDoubles)
	}
	if c.recovery, c.last = max(c.left(now), 0), now; now < c.wary {
		c.recovery = min(c.recovery+stallHalvings*stallDoubles, mostStallHalvings*stallDoubles)
	}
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
