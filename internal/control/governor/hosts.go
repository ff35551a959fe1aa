package governor

import (
	"cmp"
	"slices"
	"time"
)

// Hosts is the state of a cell's reserved hosts. Where they are short of CPU their idle time is not spare:
// extra work, on them or beside them, can get baseline paused too.
type Hosts struct {
	// Stolen is the share of their cores' time that hypervisors take.
	Stolen float64
	// Squeezed says that baseline nearly fills one of them, and that others take more of it than is left.
	Squeezed bool
}

type hostLoss struct {
	share float64
	age   time.Duration
}

// starvation returns a step's sample. It is the median of the latest, since one pause is over before anything could be done.
func (s *Scope) starvation(elapsed time.Duration, h *Hosts) sample {
	for i := range s.losses {
		s.losses[i].age += elapsed
	}
	s.losses = slices.DeleteFunc(s.losses, func(l hostLoss) bool { return l.age >= stolenSpan })
	if s.hosts.ahead = 0; h == nil {
		return sample{}
	}
	loss := hostLoss{share: min(h.Stolen, squeezeLoss/2)}
	if h.Squeezed {
		loss.share = squeezeLoss
	}
	if s.hosts.excess(sample{count: 1, sum: loss.share}, s.hosts.reference(), 0) > 0 {
		s.hosts.ahead = stolenSpan / 2
	}
	s.losses = append(s.losses, loss)
	sorted := slices.SortedFunc(slices.Values(s.losses), func(a, b hostLoss) int { return cmp.Compare(a.share, b.share) })
	return sample{count: 1, seconds: elapsed.Seconds()}.withMean(sorted[len(sorted)/2].share)
}
