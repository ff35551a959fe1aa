package sched

import (
	"math"
	"slices"
)

// A host that baseline nearly fills has little to give, and its queue grows by a
// tenth for every 1% of a core spent on tickets. So it sends each client away at its
// first ticket, for long, and calls them all back when it has room again.

// headroom is the idle share of a one-core host whose queue would be as easily lengthened as this one's.
func (s *Scheduler) headroom() float64 { return s.IdleShare() * math.Sqrt(float64(s.cfg.Cores)) }

// dismiss sends a client away if the host is nearly full, and reports whether it did.
func (s *Scheduler) dismiss(k Key) bool {
	if s.headroom() >= fullHeadroom {
		return false
	}
	if !slices.Contains(s.dismissed, k.Lane) {
		s.dismissed = append(s.dismissed, k.Lane)
	}
	s.fx.Refuse(k, dismissal)
	return true
}

// recall replaces each dismissal with one that is over at once.
func (s *Scheduler) recall() {
	if len(s.dismissed) == 0 || s.headroom() < roomyHeadroom {
		return
	}
	for _, lane := range s.dismissed {
		s.fx.Refuse(Key{Lane: lane}, 1)
	}
	s.dismissed = s.dismissed[:0]
}
