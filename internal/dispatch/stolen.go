package dispatch

import (
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Gates read their losses about once in shareStolenEvery. A median under leastStolen would change nothing.
const shareStolenEvery, leastStolen = 500 * time.Millisecond, 0.005

// usualStolen returns the share of its time that the median reserved host loses to its hypervisor. The trial answers for that.
func (c *Cell) usualStolen() (share float64, known bool) {
	var losses []float64
	for _, h := range c.hosts {
		if !h.Opportunistic && h.open && !h.silent {
			losses = append(losses, h.starved.Stolen)
		}
	}
	if slices.Sort(losses); len(losses) == 0 {
		return 0, false
	}
	return (losses[(len(losses)-1)/2] + losses[len(losses)/2]) / 2, true
}

// shareStolen lets each gate hold back only for a loss that stands out. If all did, the trial would not see what the work does.
func (c *Cell) shareStolen(t *cellTrial, usual float64) {
	if usual < leastStolen || c.now.Sub(t.sharedAt) < shareStolenEvery {
		return
	}
	t.sharedAt = c.now
	for _, h := range c.hosts {
		if h.open && !h.silent {
			c.fx.ToGate(h, &pb.ToGate{UsualStolen: float32(usual)})
		}
	}
}
