package dispatch

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// pay takes what a part's present step draws from the relay's quota, and returns the draws that are left to its gate.
// If the quota has no room, the step is not sent, and its order ends unless another host has the step.
func (c *Cell) pay(p *part) (unpaid []*pb.Draw, allowed bool) {
	if len(p.draws()) == 0 {
		return nil, true
	}
	allowed, leftToGate := c.cfg.Quota.BeginCall(c.now, p.order.Order, int(p.step().Stage), p.Share)
	if !allowed && len(p.copies) == 0 {
		c.dismiss(p.order, pb.Verdict_VERDICT_CAPPED)
	} else if leftToGate {
		for _, d := range p.draws() {
			unpaid = append(unpaid, &pb.Draw{Cap: d.Cap, Amount: p.amount(d)})
		}
	}
	return unpaid, allowed
}

// paid ends what pay began, once its gate has said that a job is over. One that its gate refused counts too, since it may have begun.
func (c *Cell) paid(j *job) {
	if p := j.part; len(p.draws()) > 0 {
		c.cfg.Quota.EndCall(c.now, p.order.Order, int(p.step().Stage), p.Share)
	}
}

// unconfirmed is a job that was given up with no word from its gate. A gate that is
// paused, or behind a stalled link, reads the job before its cancellation, and may start it until finishBy.
type unconfirmed struct {
	order    *pb.Order
	stage    int
	share    float64
	finishBy mono.Time
}

// paidLater is paid for such a job.
func (c *Cell) paidLater(j *job) {
	if p := j.part; len(p.draws()) > 0 {
		c.unconfirmed = append(c.unconfirmed, unconfirmed{p.order.Order, int(p.step().Stage), p.Share, j.finishBy})
	}
}

func (c *Cell) checkUnconfirmed() {
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(u unconfirmed) bool {
		if c.now >= u.finishBy {
			c.cfg.Quota.EndCall(c.now, u.order, u.stage, u.share)
		}
		return c.now >= u.finishBy
	})
}

func (p *part) draws() []*pb.Draw { return p.order.Stages[p.step().Stage].Draws }

func (p *part) amount(d *pb.Draw) float64 { return d.Amount * (p.order.Size * p.Share) }

// exceeds reports whether a part's present step needs more than is left of a gate's slices. Gates have those under a leader of 0.3.
func (p *part) exceeds(told []*pb.Slice) bool {
	return slices.ContainsFunc(p.draws(), func(d *pb.Draw) bool {
		return slices.ContainsFunc(told, func(s *pb.Slice) bool { return s.Cap == d.Cap && s.Left < p.amount(d) })
	})
}
