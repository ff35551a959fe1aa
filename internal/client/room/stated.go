package room

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// stated bounds the holds of a service that has said how many places it has for them.
type stated struct {
	held int
	// lingering has when each place comes free whose hold has ended. A request keeps its place for as much longer
	// as it was held, and it does so at the end of its rest, which may be longer than a later request's.
	lingering []mono.Time
	// owed is the part of a request that has yet to be told that the process is full.
	owed float64
}

// taken is how many of the places are in use.
func (s *stated) taken(now mono.Time) int {
	s.lingering = slices.DeleteFunc(s.lingering, func(free mono.Time) bool { return free <= now })
	return s.held + len(s.lingering)
}

func (s *stated) unhold(now mono.Time, r *rest) {
	if s.held--; r.most > r.least {
		s.lingering = append(s.lingering, now.Add(r.most-r.least))
	}
}

// full is true for so great a share of its calls.
func (s *stated) full(share float64) bool {
	if s.owed += share; s.owed < 1 {
		return false
	}
	s.owed--
	return true
}
