package dispatch

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// bind sends a part's present step to a host.
func (c *Cell) bind(p *part, h *Host) {
	o, step := p.order, p.step()
	described := o.Stages[step.Stage]
	p.dequeue()
	draws, allowed := c.pay(p)
	if !allowed {
		return
	}
	h.lastJob++
	j := &job{id: h.lastJob, part: p, host: h, cost: p.costAt(h.site), size: p.size(), sentAt: c.now, finishBy: p.finishBy}
	p.copies, h.jobs, h.sentAt = append(p.copies, j), append(h.jobs, j), c.now
	p.sent++
	if h.batching.size > 0 {
		h.enterBatch(c.now, j)
	}
	h.add(c.now, j)

	// A replica runs its jobs as they come, which keeps the quick requests quick, but a rescue first.
	rank := o.rank
	if p.rescued() {
		rank = min(rank, c.now)
	} else if h.Opportunistic {
		rank = c.now.Add(maxWindow)
	}
	m := &pb.Job{
		Id: j.id, Pool: h.Pool, Shard: h.Shard, Plan: o.Plan, Zone: o.Zone, Stage: described.Name, Draws: draws,
		Priority: o.priority, Units: o.Size * p.Share, Share: float32(p.Share), Begun: o.begun,
		CostNs: int64(scale(j.cost.mean, h.paceAt(c.now))), SlackNs: int64(h.slack(c.now, p)), Spread: float32(j.cost.of.model.Spread()),
		Sent: int64(h.clock.Least(c.now)), FinishBy: int64(h.clock.Least(p.finishBy)), Rank: int64(h.clock.Least(rank)),
		Call: p.request.call, Carries: p.request.carries, Replies: p.request.replies, Sole: len(h.site.hosts) == 1 && p.leg().booking != nil,
	}
	c.passVersions(o, m)
	if len(h.site.hosts) > 1 && p.maySend() && c.mayCopy(p) {
		m.PatienceNs = int64(scale(h.trip, tripPatience) + leastPatience)
	}
	c.send(j, m)
	c.checkAt = min(c.checkAt, c.now.Add(busyCheck))
	o.begin()
}

// unbind forgets a job that its gate has ended.
func (c *Cell) unbind(j *job) {
	c.paid(j)
	j.forget()
}

// abandon forgets one that its gate may still have.
func (c *Cell) abandon(j *job) {
	c.paidLater(j)
	j.forget()
}

func (j *job) forget() {
	same := func(other *job) bool { return other == j }
	j.host.jobs, j.part.copies = slices.DeleteFunc(j.host.jobs, same), slices.DeleteFunc(j.part.copies, same)
}

func (c *Cell) cancel(j *job) {
	j.host.leaveBatch(c.now, j, false)
	c.abandon(j)
	c.fx.ToGate(j.host, &pb.ToGate{Cancel: j.id})
}

func (c *Cell) jobNews(j *job, m *pb.FromGate) {
	p := j.part
	switch m.News {
	case pb.JobNews_JOB_NEWS_ANSWERED:
		c.unbind(j)
		if !m.Failed {
			c.learnCost(j.host, j.cost, p.order.Size*p.Share, window(m.RanNs))
			j.host.leaveBatch(c.now, j, true)
		}
		p.queued += j.sentAt.Sub(p.stepAt)
		c.stepDone(p, j.host, m)
	case pb.JobNews_JOB_NEWS_REFUSED:
		p.refusers, p.capped = append(p.refusers, j.host), p.exceeds(m.Slices)
		c.unbind(j)
		c.placeAgain(p, j.host.site)
	case pb.JobNews_JOB_NEWS_STUCK:
		j.stuck = true
		c.placeAgain(p, j.host.site)
	case pb.JobNews_JOB_NEWS_UNSPECIFIED:
	}
}

// placeAgain queues a step that is getting nowhere. It stays in its pool, so it never goes from a replica to a reserved host.
func (c *Cell) placeAgain(p *part, s *site) {
	if p.queuedAt != nil || slices.ContainsFunc(p.copies, func(j *job) bool { return !j.stuck }) {
		return
	}
	if p.maySend() && len(p.refusers) < maxRefusals && slices.ContainsFunc(c.hostsFor(s, p), func(h *Host) bool { return h.using && !p.tried(h) }) {
		s.insert(p)
	} else if len(p.copies) == 0 {
		if p.rescueAt == Never {
			c.drop(p.order)
			return
		}
		p.rescueAt = c.now
	}
	c.attend(p)
}

func (c *Cell) stepDone(p *part, from *Host, m *pb.FromGate) {
	o := p.order
	c.recall(p)
	if !m.Failed {
		c.served(o, from)
		c.answered(p)
		c.keepVersions(p, from, m.Reply)
	}
	if size := lanewire.Size(p.replies) + len(m.Reply); size > o.client.MaxReplies {
		c.failStep(p, lanewire.TooLarge("the answers are", size, o.client.MaxReplies))
		return
	}
	p.replies, p.gates = append(p.replies, m.Reply), append(p.gates, from.ID)
	if m.Failed || len(p.replies) == len(p.Steps) {
		c.release(p)
		c.answer(p, m.Failed)
	} else {
		c.nextStep(p, len(m.Reply))
	}
}

// failStep ends a part with an error for its present step, which is no gate's fault.
func (c *Cell) failStep(p *part, err error) {
	reply, _ := lanewire.EncodeReply(lanewire.Failure(err))
	p.replies, p.gates = append(p.replies, reply), append(p.gates, 0)
	c.release(p)
	c.answer(p, true)
}

// answer sends a part's replies to its client. Small ones of the last stage wait for their
// siblings: the plan needs them all, and one write wakes its front end once.
func (c *Cell) answer(p *part, failed bool) {
	o, size := p.order, lanewire.Size(p.replies)+stepOverhead
	o.answers = append(o.answers, &pb.ToClient{Id: o.id, Part: p.Number, Replies: p.replies, Gates: p.gates, QueuedNs: int64(p.queued)})
	last := len(o.stages) - 1
	if !failed && size <= maxGathered && len(o.parts) > 0 && int(p.Steps[len(p.Steps)-1].Stage) == last && o.stages[last].done <= whole {
		if o.weight += size; c.charge(o.client, size) {
			return
		}
	}
	for _, m := range o.answers {
		c.tell(o.client, m)
	}
	if o.answers = nil; !o.over && len(o.parts) == 0 && o.stages[last].done > whole {
		c.rest(o)
	}
}
