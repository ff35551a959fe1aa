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
	// Unheard says that none of them answers, so that their state is not known.
	Unheard bool
}

// unknownLoss is the share of hosts that are unheard. It is under any other, so after an outage a loss needs as many readings to show as ever.
const unknownLoss = -1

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
	s.hosts.ahead, s.hosts.unheard = 0, h != nil && h.Unheard
	if h == nil {
		return sample{}
	}
	if h.Unheard {
		s.losses = append(s.losses, hostLoss{share: unknownLoss})
		return sample{}
	}
	loss := hostLoss{share: min(h.Stolen, squeezeLoss/2)}
	if h.Squeezed {
		loss.share = squeezeLoss
	} else if s.tried {
		loss.share = 0
	}
	if s.hosts.excess(sample{count: 1, sum: loss.share}, s.hosts.reference(), 0) > 0 {
		s.hosts.ahead = stolenSpan / 2
	}
	s.losses = append(s.losses, loss)
	sorted := slices.SortedFunc(slices.Values(s.losses), func(a, b hostLoss) int { return cmp.Compare(a.share, b.share) })
	median := sorted[len(sorted)/2].share
	if s.hosts.unheard = median == unknownLoss; s.hosts.unheard {
		return sample{}
	}
	return sample{count: 1, seconds: elapsed.Seconds()}.withMean(median)
}
