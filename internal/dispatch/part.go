package dispatch

import (
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// part is a share of an order on its way through its steps. It is at the first step that has no reply.
type part struct {
	*pb.Part
	order   *order
	replies [][]byte
	gates   []uint64
	held    int // bytes
	// queued is how long its answered steps waited here for their hosts.
	queued time.Duration

	// Of the present step:
	stepAt  mono.Time
	request request
	// ownCost and orCost are on the sites of its leg.
	ownCost, orCost estimate
	// Its answer must be here by finishBy. A plan that has not begun is refused at startBy.
	finishBy, startBy mono.Time
	// At rescueAt it goes to its stage's other pool, where no baseline can delay it.
	rescueAt mono.Time
	rescuer  *site // that pool, once it has gone there
	queuedAt *site
	copies   []*job
	refusers []*Host
	// capped is set while the last host to refuse it had no room under a cap.
	capped bool
	sent   int
}

// job is a step on a host.
type job struct {
	id   uint64
	part *part
	host *Host
	cost estimate
	size int
	// Its gate may start it until finishBy.
	sentAt, finishBy mono.Time
	stuck            bool
	// granted is set while its client may still hand the call back.
	granted *pb.Job
	// joins is set if it shares a batch with the job before it, and so takes no core of its own.
	joins bool
	// adds is how much longer it makes its batch keep that core.
	adds time.Duration
	// due is when its batch should be answered, and zero if it is in none.
	due mono.Time
}

func (p *part) step() *pb.Step { return p.Steps[len(p.replies)] }

// size is the bytes that the present step sends to its host.
func (p *part) size() int { return p.request.size() + int(p.step().Withheld) }

func (p *part) stage() *stage { return &p.order.stages[p.step().Stage] }

func (p *part) leg() *leg {
	if p.order.Stages[p.step().Stage].AllShards {
		return &p.stage().legs[p.Shard]
	}
	return &p.stage().legs[0]
}

// costAt is the present step's, on one of its sites.
func (p *part) costAt(s *site) estimate {
	if s != nil && s == p.leg().or {
		return p.orCost
	}
	return p.ownCost
}

// expect sets the present step's costs, and when its answer must be here.
func (p *part) expect() {
	o, n, st, l := p.order, int(p.step().Stage), p.stage(), p.leg()
	stated, units := window(o.Stages[n].CostNs), o.Size*p.Share
	if p.ownCost, p.orCost = l.ownCost.expect(stated, units), l.orCost.expect(stated, units); o.tests {
		p.ownCost.least, p.orCost.least = 0, 0
	}
	// Each later stage that is not one of this part's steps needs a trip to the client.
	trips := max(0, len(o.stages)-1-n-(len(p.Steps)-1-len(p.replies)))
	p.finishBy = o.cutoff.Add(-st.fixedAfter - scale(st.dividedAfter, p.Share) - time.Duration(trips)*o.trip)
}

// lastStart is the last time at which the present step is worth sending to a usual host of a site.
func (p *part) lastStart(s *site, sum supply) mono.Time {
	return p.finishBy.Add(-scale(p.costAt(s).least, sum.pace) - sum.trip)
}

// maySend reports whether the present step may go to one more host of its pool, and still be rescued if it is to be.
func (p *part) maySend() bool {
	if p.rescueAt != Never {
		return p.sent+1 < maxSends
	}
	return p.sent < maxSends
}

// spares is 1 if the present step waits only for a second host to try, and otherwise 0.
func (p *part) spares() int {
	if p.rescued() {
		return 0
	}
	return min(len(p.copies), 1)
}

func (p *part) rescued() bool { return p.rescuer != nil }

func (p *part) rescue(to *site) {
	p.rescuer = to
	to.rescues++
}

// canRescue is false for model servers, which cannot put a rescue first, and for a lone core, whose own work a rescue would stop.
func (s supply) canRescue() bool {
	return s.opportunistic && s.batchSize == 0 && math.Round(s.spare) > 1
}

// takesRescues allows a few for each core. They go ahead of a replica's own work, and would otherwise swamp a small pool.
func (s *site) takesRescues(now mono.Time) bool {
	return float64(s.rescues) < math.Round(rescuesPerCore*s.supply(now).spare)
}

func (p *part) tried(h *Host) bool {
	return slices.Contains(p.refusers, h) || slices.ContainsFunc(p.copies, func(j *job) bool { return j.host == h })
}

func (c *Cell) takePart(o *order, m *pb.Part) {
	size, ok := proto.Size(m), len(m.Steps) > 0 && len(m.Steps) <= lanewire.MaxSteps && m.Share > 0 && m.Share <= 1
	ok = ok && int(m.Shard) < max(len(o.Shards), 1)
	besideCalls := size
	for _, step := range m.Steps {
		size, ok = size+(1+len(step.Carries))*stepOverhead, ok && int(step.Stage) < len(o.stages) && gated(o.Stages[step.Stage]) && withholdsRightly(step)
		besideCalls -= len(step.Call)
	}
	if !ok || besideCalls > maxBesideCalls || len(o.parts) >= MaxParts {
		c.drop(o)
		return
	}
	p := &part{Part: m, order: o}
	o.parts, o.taken = append(o.parts, p), o.taken+1
	c.wakeBy(o, min(o.cutoff, o.switchAt, o.vouchAt)) // It may have been at rest.
	c.noteCalls(p)
	c.nextStep(p, size)
}

// nextStep goes on with a part, which has grown by so many bytes.
func (c *Cell) nextStep(p *part, grown int) {
	var err error
	if p.request, err = requestOf(p.step(), p.replies); err != nil {
		c.failStep(p, err)
	} else if c.hold(p, grown+max(0, len(p.request.call)-len(p.step().Call))) {
		c.startStep(p)
	} else {
		c.drop(p.order)
	}
}

// hold counts bytes that a part keeps in memory, and reports whether they are within the limits.
func (c *Cell) hold(p *part, bytes int) bool {
	p.held += bytes
	return c.charge(p.order.client, bytes)
}

func (c *Cell) charge(client *Client, bytes int) bool {
	client.held += bytes
	return c.cfg.Held.Add(int64(bytes)) <= MaxHeld && client.held <= MaxClientHeld
}

// release forgets a part.
func (c *Cell) release(p *part) {
	c.recall(p)
	c.hold(p, -p.held)
	p.order.parts = slices.DeleteFunc(p.order.parts, func(other *part) bool { return other == p })
}

// recall takes a part's present step out of its queue, and off its hosts.
func (c *Cell) recall(p *part) {
	if p.dequeue(); p.rescuer != nil {
		p.rescuer.rescues--
		p.rescuer = nil
	}
	for len(p.copies) > 0 {
		c.cancel(p.copies[0])
	}
}

// startStep works out the present step's times, and queues it.
func (c *Cell) startStep(p *part) {
	o, n, l := p.order, int(p.step().Stage), p.leg()
	p.rescueAt, p.refusers, p.sent, p.capped, p.stepAt = Never, nil, 0, false, c.now
	p.expect()

	to, own, or := l.own, l.own.supply(c.now), l.or.supply(c.now)
	switch {
	case or.hosts == 0:
	case own.hosts == 0 || o.Stages[n].OrIsCheaper || l.spilled || own.intake != pb.Intake_INTAKE_ALL && !o.begun:
		to, own = l.or, or
	case or.canRescue() && !own.opportunistic:
		p.rescueAt = p.finishBy.Add(-scale(p.orCost.mean, or.pace) - or.trip - scale(rescueMargin, max(own.busy-calmBusy, 0)) - rescueSlack)
		// With time for only one try, an idle core of its own pool is the better place.
		if c.now.Add(scale(p.ownCost.mean, own.pace)+own.trip) > p.rescueAt {
			if p.rescueAt = Never; !to.hasFreeCore() && l.or.takesRescues(c.now) {
				to, own = l.or, or
				p.rescue(to)
			}
		}
	}
	if own.hosts == 0 {
		c.strand(p, to)
		return
	}
	if o.taken == 1 && !o.tests && c.now > p.lastStart(to, own) && c.testDue(o) && len(to.queue) == 0 && to.hasFreeCore() {
		c.test(o)
		p.expect()
	}
	if k := p.costAt(to).of; k != nil {
		k.share += (p.Share - k.share) * shareGain
	}
	usual := window(o.Stages[n].CostNs)
	p.startBy = min(p.lastStart(to, own).Add(-startMargin), c.now.Add(max(Patience(usual, own.spare), own.fullBatch(usual))))
	to.insert(p)
	c.feed(to)
	if c.shed(to); !o.over {
		c.attend(p)
	}
}

// attend does what is due for a part, and has its order woken for the rest.
func (c *Cell) attend(p *part) {
	o := p.order
	if c.now >= p.rescueAt {
		safe := slices.ContainsFunc(p.copies, func(j *job) bool { return j.host.wide() && !j.stuck })
		if p.rescueAt = Never; !safe && p.leg().or.takesRescues(c.now) && (len(p.copies) == 0 || c.mayCopy(p)) {
			p.dequeue()
			p.rescue(p.leg().or)
			p.leg().or.insert(p)
			c.feed(p.leg().or)
		}
	}
	if !o.over && !o.begun && c.now >= p.startBy && !c.spill(p) {
		c.waitOn(p)
	}
	giveUp := p.finishBy
	switch {
	case !o.begun:
		giveUp = p.startBy
	case len(p.copies) == 0:
		giveUp = p.finishBy.Add(-p.costAt(p.queuedAt).least)
	}
	if c.now >= giveUp {
		c.drop(o)
	} else if !o.over {
		c.wakeBy(o, min(giveUp, p.rescueAt))
	}
}

// waitOn lets a part that is out of patience wait for as long as it could still finish, unless its site is full.
// Nor does one wait on that would be rescued, since that would take a replica from another plan.
func (c *Cell) waitOn(p *part) {
	s := p.queuedAt
	if sum := s.supply(c.now); sum.hosts > 0 && p.rescueAt == Never && !sum.full() {
		p.startBy = p.lastStart(s, sum).Add(-startMargin)
	}
}

// spill sends a plan that would be refused to a replica of its stage's other pool, if one is ready and no other work waits for it.
// The stage's other parts follow, since they would otherwise go to the head of the queue that was too long.
func (c *Cell) spill(p *part) (sent bool) {
	l, or := p.leg(), p.leg().or
	if !or.hasReplicas() || len(or.queue) > 0 || p.queuedAt == or {
		return false
	}
	h, _ := c.pick(or, p)
	if h == nil {
		return false
	}
	l.spilled = true
	for _, other := range p.order.parts {
		if other.leg() == l && other.queuedAt != nil {
			other.dequeue()
			or.insert(other)
			other.rescueAt = Never
		}
	}
	c.bind(p, h)
	c.feed(or)
	return true
}

// strand is for a part whose site has no host left that takes work.
func (c *Cell) strand(p *part, s *site) {
	switch p.dequeue(); {
	case len(p.copies) > 0:
	case s.crowded():
		c.drop(p.order)
	default:
		c.lose(p.order)
	}
}
