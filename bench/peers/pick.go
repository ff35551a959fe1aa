package peers

import (
	"sync"

	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// standings places a request among recent ones by hint per unit of size. It is
// shared by a process's clients, and stands in for thresholds worked out offline.
var standings [ranking.NumPlans]standing

type standing struct {
	mu     sync.Mutex
	recent [1024]float64
	seen   int
}

// above returns the share of recent requests that were worth more.
func (s *standing) above(worth float64) float64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent[s.seen%len(s.recent)] = worth
	s.seen++
	known, better := s.recent[:min(s.seen, len(s.recent))], 0
	for _, w := range known {
		if w > worth {
			better++
		}
	}
	return float64(better) / float64(len(known))
}

// pick returns the plan that a request is put forward for, and its merit among
// those that are, from 0 to 1. Deep takes the best by its own hint, and heavy the
// best of the rest.
func (s Setting) pick(r *lanternfeed.Request) (plan ranking.Plan, merit float64) {
	if above := standings[ranking.Deep].above(r.Hints[ranking.Deep] / r.Size); above < s.Deep {
		return ranking.Deep, 1 - above/s.Deep
	}
	share := s.Heavy / (1 - s.Deep)
	if above := standings[ranking.Heavy].above(r.Hints[ranking.Heavy] / r.Size); above < share {
		return ranking.Heavy, 1 - above/share
	}
	return ranking.Baseline, 0
}
