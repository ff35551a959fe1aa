package dispatch

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A client may withhold a large call. Its job then goes to the gate by way of the client, who adds the call.

// send starts a job on its way to its host.
func (c *Cell) send(j *job, m *pb.Job) {
	p, h := j.part, j.host
	if p.step().Withheld == 0 {
		if c.fx.ToGate(h, &pb.ToGate{Job: m, Ping: h.shy}); h.shy {
			c.shyAt = min(c.shyAt, h.overdueAt(j))
		}
		return
	}
	j.granted = m
	grant := &pb.CallGrant{Part: p.Number, Step: uint32(len(p.replies)), Gate: h.ID, Job: j.id}
	if lanewire.LaneOf(h.grantKey) != 0 && lanewire.Seal(grant, h.grantKey, m) == nil {
		grant.Addr = h.Addr
	}
	c.tell(p.order.client, &pb.ToClient{Id: p.order.id, Grant: grant})
}

// relay sends a granted job itself, with the call that its client could not deliver.
func (c *Cell) relay(o *order, grant *pb.CallGrant) {
	h := c.host(grant.Gate)
	if h == nil {
		return
	}
	// A job's id alone would not do, since ids begin again with each connection to the gate.
	i := slices.IndexFunc(h.jobs, func(j *job) bool {
		p := j.part
		return j.granted != nil && j.id == grant.Job && p.order == o && p.Number == grant.Part && len(p.replies) == int(grant.Step)
	})
	if i >= 0 && len(grant.Call) == int(h.jobs[i].part.step().Withheld) {
		j, m := h.jobs[i], h.jobs[i].granted
		if j.granted, m.Call = nil, grant.Call; h.grantKey == nil { // A gate of 0.3 ignores a job that a later one has overtaken.
			h.lastJob++
			j.id, m.Id = h.lastJob, h.lastJob
		}
		c.fx.ToGate(h, &pb.ToGate{Job: m})
	}
}

// withholdsRightly reports whether a step's call is either there, or could be relayed later.
func withholdsRightly(step *pb.Step) bool {
	return step.Withheld == 0 || step.Withheld <= maxJob && len(step.Call)+len(step.Carries) == 0
}
