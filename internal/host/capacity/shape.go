// Package capacity learns how a model server works from when its calls go in and come out: how
// many workers it has, whether they run calls in batches, and what a batch and each call cost.
// It then follows the calls in the server, to say what each one used and when a worker will be free.
//
// The server is taken to have one queue, which it serves in order. Time is passed in.
package capacity

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Stage names a kind of call. Each has its own cost.
type Stage struct{ Plan, Name string }

// layout is a guess at how a server is built.
type layout struct {
	workers int
	// spread is how far apart the answers of one batch may be, as a share of a quick call's time. It is zero if there are no batches.
	spread float64
}

// shape is a layout, with the costs that make it fit the server's recent calls best.
type shape struct {
	layout
	// gap is spread as a time.
	gap time.Duration
	// A batch starts once it has size calls, or its first has waited for delay. Until a
	// full batch has left a call behind, size is only the largest so far, and the server is not known to be limited to it.
	size    int
	limited bool
	delay   time.Duration

	fixed, perCall time.Duration
	perUnit        map[Stage]float64 // nanoseconds
	usual          time.Duration     // the mean of work
	// misfit is the mean error in a call's time, as a share of that time.
	misfit float64
}

func (s *shape) beats(other *shape) bool {
	return s.misfit < min(other.misfit*betterShare, other.misfit-betterBy)
}

// most is how many calls a batch is taken to have room for.
func (s *shape) most() int {
	if s.limited {
		return s.size
	}
	return 2 * s.size
}

// work is what a call adds to its batch.
func (s *shape) work(c *Call) time.Duration {
	perUnit, known := s.perUnit[c.Stage]
	if !known {
		return c.Declared
	}
	return s.perCall + time.Duration(min(perUnit*c.Units, float64(time.Hour)))
}

func (s *shape) scale(by float64) {
	for _, d := range [...]*time.Duration{&s.fixed, &s.perCall, &s.usual, &s.delay, &s.gap} {
		*d = time.Duration(float64(*d) * by)
	}
	for stage := range s.perUnit {
		s.perUnit[stage] *= by
	}
}

// next returns how many of the waiting calls make up the next batch of a worker that is free at a given time, and when it begins and should end.
func (s *shape) next(waiting []*Call, free mono.Time) (n int, begins, ends mono.Time) {
	begins = waiting[0].sent.Add(s.delay)
	if len(waiting) >= s.size {
		begins = min(begins, waiting[s.size-1].sent)
	}
	begins = max(begins, free)
	for ends = begins.Add(s.fixed); n < min(len(waiting), s.most()) && waiting[n].sent <= begins; n++ {
		ends = ends.Add(s.work(waiting[n]))
	}
	return n, begins, ends
}
