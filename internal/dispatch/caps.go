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

// unconfirmed is a job that was given up, and is not known to have ended. A gate that is paused, or behind a stalled link, reads
// the job before its cancellation, and may start it until finishBy. A backend that has stalled may run it at any time after that.
type unconfirmed struct {
	order    *pb.Order
	stage    int
	share    float64
	finishBy mono.Time
	// host is nil once the job's connection is lost. id and gateDeadline are the job's.
	host         *Host
	id           uint64
	gateDeadline int64
}

// paidLater is paid for such a job.
func (c *Cell) paidLater(j *job) {
	if p := j.part; len(p.draws()) > 0 {
		c.unconfirmed = append(c.unconfirmed, unconfirmed{p.order.Order, int(p.step().Stage), p.Share, p.finishBy, j.host, j.id, j.gateDeadline})
	}
}

// mayRun reports whether the job's gate has yet to send a frame, after the deadline, that does not list it.
func (u *unconfirmed) mayRun() bool {
	return u.host != nil && (u.host.newest < u.gateDeadline || slices.Contains(u.host.lingering, u.id))
}

// checkUnconfirmed pays for the jobs that have ended, and asks after those that are overdue.
func (c *Cell) checkUnconfirmed() {
	c.unconfirmed = slices.DeleteFunc(c.unconfirmed, func(u unconfirmed) bool {
		if c.now < u.finishBy {
			return false
		}
		if !u.mayRun() || c.now.Sub(u.finishBy) >= mostLinger {
			c.cfg.Quota.EndCall(c.now, u.order, u.stage, u.share)
			return true
		}
		if h := u.host; h.pingedAt == 0 && c.now >= h.askAt {
			h.pingedAt, h.askAt = c.now, c.now.Add(idleCheck)
			c.fx.ToGate(h, &pb.ToGate{Ping: true})
		}
		return false
	})
}

// loseUnconfirmed stops awaiting word over a connection that has ended. The jobs that were last said to linger count for as long as any can.
func (c *Cell) loseUnconfirmed(h *Host) {
	for i := range c.unconfirmed {
		if u := &c.unconfirmed[i]; u.host == h {
			if u.host = nil; slices.Contains(h.lingering, u.id) {
				u.finishBy = u.finishBy.Add(mostLinger)
			}
		}
	}
}

func (p *part) draws() []*pb.Draw { return p.order.Stages[p.step().Stage].Draws }

func (p *part) amount(d *pb.Draw) float64 { return d.Amount * (p.order.Size * p.Share) }

// exceeds reports whether a part's present step needs more than is left of a gate's slices. Gates have those under a leader of 0.3.
func (p *part) exceeds(told []*pb.Slice) bool {
	return slices.ContainsFunc(p.draws(), func(d *pb.Draw) bool {
		return slices.ContainsFunc(told, func(s *pb.Slice) bool { return s.Cap == d.Cap && s.Left < p.amount(d) })
	})
}
