package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/leader"
	"github.com/lanternfeed/ebb/lab/raw"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// controllerNode is a controller through all its lives.
type controllerNode struct {
	*member
	control *control
	// controller is the present process's.
	controller *controller
}

// controller stands where package controller does, round the shipped leader and directory.
type controller struct {
	*process
	control   *control
	member    *member
	directory *directory.Directory
	relays    []*uplink
	standing  *pb.Standing
	news      []*pb.GateRecord
	flush     *alarm
	flushed   mono.Time
	// bornUnixMs is the wall clock at the origin, as this process read it when it started.
	bornUnixMs int64

	leader *leader.Leader // nil unless in office
	epoch  uint64
}

func (n *controllerNode) bootController(p *process) {
	c := &controller{
		process: p, control: n.control, member: n.member, directory: directory.New(p.now), standing: &pb.Standing{},
		bornUnixMs: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).Add(n.clockStep).UnixMilli(),
	}
	n.controller = c
	c.flush = p.newAlarm(c.flushNews)
	p.every(groupTick, c.follow)
	p.every(leader.StandingEvery, func() {
		if lapsed := c.directory.Advance(c.now); lapsed != nil {
			c.flushNews()
			c.broadcast(&pb.GateNews{Lapsed: lapsed})
		}
		for _, u := range slices.Clone(c.relays) {
			if c.directory.Lapsed(u.upward) {
				u.far.hangUp()
			}
		}
		c.broadcastStanding()
	})
	p.every(leader.ConfirmEvery, c.inOffice(c.confirm))
	p.every(leader.ThinkEvery, c.inOffice(func() {
		if c.leader.Think(c.now); c.leader.SaveIsUrgent() {
			c.save()
		}
	}))
	p.every(leader.GatesEvery, c.inOffice(func() { c.leader.Gates(c.now, c.directory.Listing()) }))
	p.every(leader.SaveEvery, c.inOffice(c.save))
	p.every(leader.EstimatesEvery, c.inOffice(c.estimate))
	p.every(time.Second, c.inOffice(c.sample))
}

// inOffice returns a function that does duty if this controller believes that it leads.
func (c *controller) inOffice(duty func()) func() {
	return func() {
		if c.leader != nil {
			duty()
			c.announce(c.leader.Standing())
		}
	}
}

// inTerm is inOffice for the answer to something begun now, which a later term must not take.
func (c *controller) inTerm(duty func()) func() {
	asked := c.leader
	return c.inOffice(func() {
		if c.leader == asked {
			duty()
		}
	})
}

// follow takes and leaves office as the group decides, and passes on the operator's
// limit. A write that is lost is made again at the next call.
func (c *controller) follow() {
	control, epoch := c.control, c.member.termLed()
	if epoch != c.epoch {
		c.leader, c.epoch = nil, epoch
		c.announce(&pb.Standing{})
	}
	switch wanted := control.wantedLimit; {
	case epoch != 0 && c.leader == nil:
		c.member.write(func() { c.takeOffice(epoch) })
	case c.leader != nil && wanted != control.settings.Limit:
		c.member.write(c.inTerm(func() {
			if control.settings.Limit != wanted {
				control.settings.Limit = wanted
				c.leader.Set(control.settings)
			}
		}))
	}
}

func (c *controller) takeOffice(epoch uint64) {
	if c.leader != nil {
		return
	}
	control := c.control
	c.leader = leader.New(c.now, leader.Office{
		Epoch: epoch, Settings: control.settings, Saved: control.saved,
		Key: []byte("nothing is signed here"), Seed: c.rand.Uint64(),
	})
	c.confirm()
}

func (c *controller) confirm() {
	started := c.now
	c.member.confirm(c.inTerm(func() {
		c.leader.Gates(c.now, c.directory.Listing())
		c.leader.Confirm(started)
	}))
}

func (c *controller) save() {
	if state := c.leader.TakeSave(); state != nil {
		saved := c.inTerm(func() { c.leader.Saved(c.now, state) })
		c.member.write(func() {
			c.control.saved = state
			saved()
		})
	}
}

func (c *controller) estimate() {
	var estimates *pb.Estimates
	c.control.ledger.call(c.process, func(_ *member, answer func()) {
		estimates = c.control.ledger.estimator.Estimates()
		answer()
	}, c.inTerm(func() { c.leader.Estimates(estimates) }))
}

func (c *controller) sample() {
	if c.now < origin || c.now > c.control.end {
		return
	}
	c.leader.Think(c.now)
	cluster, _ := c.leader.Status(c.now, "")
	status := cluster.GetPolicy()
	for _, row := range raw.GuardsOf(c.elapsed(), status) {
		c.control.guards.add(row)
	}
	for _, r := range status.GetResources() {
		row := raw.Resource{At: c.elapsed(), Name: r.GetPool(), Baseline: r.GetBaselineUse(), Extra: r.GetExtraUse(), Price: r.GetPrice()}
		if r.GetShard() != "" {
			row.Name += "/" + r.GetShard()
		}
		c.control.resources.add(row)
	}
}

func (c *controller) renew(from *uplink, request *pb.RelayRequest) {
	c.inOffice(func() {
		unixMs := c.bornUnixMs + c.elapsed().Milliseconds()
		known := unixMs
		if c.control.unguarded {
			known = 0 // A policy with no clock runs no trial and no probes.
		}
		if c.leader.Hear(request) {
			c.leader.Think(c.now)
		}
		if grant := c.leader.Renew(c.now, request, known); grant != nil {
			grant.UnixMs = unixMs
			from.sendGrant(grant)
		}
	})()
}

func (c *controller) accept(u *uplink) {
	u.controller, u.upward, c.relays = c, c.directory.Open(), append(c.relays, u)
	u.far.onClose = func() { c.relays = slices.DeleteFunc(c.relays, func(other *uplink) bool { return other == u }) }
	u.sendNews(&pb.GateNews{Gates: c.directory.Listing().Records})
	u.sendStanding(c.standing)
}

func (c *controller) hear(from *uplink, news *pb.GateNews) {
	if fresh := c.directory.HearFrom(from.upward, news); fresh != nil {
		c.news = append(c.news, fresh...)
		c.flush.set(max(c.now, c.flushed.Add(leader.NewsGap)))
	}
}

func (c *controller) flushNews() {
	c.broadcast(&pb.GateNews{Gates: c.news})
	c.news, c.flushed = nil, c.now
}

func (c *controller) broadcast(news *pb.GateNews) {
	for _, u := range c.relays {
		u.sendNews(news)
	}
}

func (c *controller) announce(s *pb.Standing) {
	if s.GetEpoch() != c.standing.GetEpoch() || s.GetCuts() != c.standing.GetCuts() {
		c.standing = s
		c.broadcastStanding()
	}
}

func (c *controller) broadcastStanding() {
	for _, u := range c.relays {
		u.sendStanding(c.standing)
	}
}
