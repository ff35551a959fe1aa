package choose

import (
	"math"

	"github.com/lanternfeed/ebb/internal/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// hintSet is one request's hints, by plan.
//
// Hints for different plans tend to share what is known of the user and to err apart. So each plan
// also gets a peer hint, from all of them together, and measurement settles how far to trust each.
type hintSet struct {
	hints  [MaxPlans]float64
	hinted uint16
	// shared is how far the hints are above their plans' typical ones, or 0 if fewer than two say.
	shared float64
}

func (h *hintSet) gather(c *Compiled, in *Input, segment *segment) {
	var shared token.Leveler
	for i := range c.plans {
		if hint, ok := in.HintFor(c.plans[i].Name); ok {
			h.hints[i], h.hinted = hint, h.hinted|1<<i
			if typical := segment.Plans[i].TypicalHint; hint > 0 && typical > 0 {
				shared.Add(hint / typical)
			}
		}
	}
	if shared.Count() > 1 {
		h.shared = shared.Level()
	}
}

// value returns what a plan is worth to the request, and the step from its hint to its peer hint.
func (h *hintSet) value(plan int, worth *pb.ValueTerms) (value, shift float64) {
	if h.hinted&(1<<plan) == 0 {
		return worth.Unhinted, 0
	}
	hint := h.hints[plan]
	if peer := h.shared * worth.TypicalHint; hint > 0 && peer > 0 && peer <= math.MaxFloat32 {
		shift = peer - hint
	}
	return worth.Slope*hint + worth.PeerSlope*(hint+shift) + worth.Offset, shift
}
