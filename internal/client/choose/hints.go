package choose

import (
	"math"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/value/token"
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
	for at, hint := range in.Hints {
		i := c.planIndex(hint.Plan, at)
		if i < 0 || h.hinted&(1<<i) != 0 || !hint.usable() {
			continue
		}
		h.hints[i], h.hinted = hint.Value, h.hinted|1<<i
		if typical := segment.Plans[i].TypicalHint; hint.Value > 0 && typical > 0 {
			shared.Add(hint.Value / typical)
		}
	}
	if shared.Count() > 1 {
		h.shared = shared.Level()
	}
}

func (h Hint) usable() bool { return math.Abs(h.Value) <= math.MaxFloat32 }

// planIndex returns a plan's place in the terms, or -1. It looks first where it is likely to be.
func (c *Compiled) planIndex(name string, likely int) int {
	if likely < len(c.plans) && c.plans[likely].Name == name {
		return likely
	}
	for i := range c.plans {
		if c.plans[i].Name == name {
			return i
		}
	}
	for i := range c.plans {
		if spelling.Same(c.plans[i].Name, name) {
			return i
		}
	}
	return -1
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
