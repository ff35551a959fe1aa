package sim

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/control/fanout"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// relayNode is a relay through all its lives.
type relayNode struct {
	*node
	control *control
	// relay is the present process's.
	relay *relay
	// asking has an entry for each dispatcher at its desks.
	desks  []*deskNode
	asking []*briefing
	// team is one of the loops that use its quota, which they last did at quotaUsed.
	team      *loop
	quotaUsed mono.Time
}

// relay stands where package relay does, round the shipped fanout.
type relay struct {
	*process
	control    *control
	core       *fanout.Relay
	peers      map[*fanout.Peer]*peerConn
	uplinks    [groupSize]*uplink
	pump, push *alarm
	pushedTo   mono.Time
	all        *relayNode
}

// uplink is one stream from a relay to a controller.
type uplink struct {
	connection
	relay       *relay
	heard, sent mono.Time
	downward    *directory.Source
	epoch, cuts uint64 // the controller's standing
	// Set at the far end:
	controller *controller
	upward     *directory.Source
}

func (n *relayNode) bootRelay(p *process) {
	r := &relay{all: n, process: p, control: n.control, peers: map[*fanout.Peer]*peerConn{}}
	n.relay = r
	r.core = fanout.New(p.now, fanout.Config{NoDetection: n.control.noDetection, Zone: n.control.zones[n.zone].Name, Seed: p.rand.Uint64()})
	r.pump, r.push = p.newAlarm(r.tick), p.newAlarm(r.pushDue)
	p.every(fanout.TickEvery, r.tick)
	for i := range r.uplinks {
		r.attach(i)
	}
}

// changed follows every call to the core.
func (r *relay) changed() {
	r.brief()
	if r.core.HasNews() {
		r.pump.set(r.now.Add(hopLeast))
	}
	if r.core.Pending() {
		r.push.set(max(r.now, r.pushedTo))
	}
}

func (r *relay) tick() {
	defer r.brief()
	for _, p := range r.core.Tick(r.now) {
		r.peers[p].far.hangUp()
	}
	for _, p := range r.core.Beats(r.now) {
		c := r.peers[p]
		c.far.send(c.session.beat)
	}
	news, request := r.core.News(), r.core.Request(r.now)
	var leader *uplink
	for _, u := range r.uplinks {
		if r.now.Sub(u.heard) > fanout.ControllerSilence {
			u.near.hangUp()
		}
		if len(news) > 0 || r.now.Sub(u.sent) >= directory.RefreshEvery {
			u.up(news)
		}
		if u.epoch > 0 && (leader == nil || u.epoch > leader.epoch) {
			leader = u
		}
	}
	if request != nil && leader != nil {
		leader.near.send(func() { leader.controller.renew(leader, request) })
	}
	if r.core.Pending() {
		r.push.set(max(r.now, r.pushedTo))
	}
}

func (r *relay) pushDue() {
	due := r.core.Due(r.now)
	for _, p := range due {
		r.tell(r.peers[p])
	}
	r.pushedTo = r.now.Add(r.core.PassGap(len(due)))
}

func (r *relay) accept(c *peerConn, hello *pb.PeerHello) {
	peer, err := r.core.Join(hello)
	if err != nil {
		c.far.close()
		return
	}
	c.relay, c.peer, r.peers[peer] = r, peer, c
	c.far.onClose = func() {
		r.core.Leave(peer, c.moving)
		delete(r.peers, peer)
		r.changed()
	}
}

func (r *relay) renew(c *peerConn, renewal *pb.Renewal) {
	if err := r.core.Renew(r.now, c.peer, renewal); err != nil {
		c.far.hangUp()
		return
	}
	r.tell(c)
}

func (r *relay) tell(c *peerConn) {
	grant := r.core.Grant(r.now, c.peer)
	c.far.send(func() { c.session.receive(grant) })
}

func (r *relay) attach(i int) {
	u, to := &uplink{relay: r, heard: r.now, downward: r.core.Attach()}, r.control.controllers[i]
	r.uplinks[i] = u
	u.dial(r.process, to.node, func() { to.controller.accept(u) }, func() {
		u.epoch = 0
		r.after(fanout.ReattachAfter, func() { r.attach(i) })
	})
	u.up(r.core.Records())
}

// up sends the controller some records, or with none, a sign of life.
func (u *uplink) up(records []*pb.GateRecord) {
	u.sent = u.relay.now
	u.near.send(func() { u.controller.hear(u, &pb.GateNews{Gates: records}) })
}

// down sends the relay a message from the controller.
func (u *uplink) down(do func(r *relay)) {
	u.far.send(func() {
		u.heard = u.relay.now
		u.relay.core.Hear(u.downward, nil)
		do(u.relay)
		u.relay.changed()
	})
}

func (u *uplink) sendNews(news *pb.GateNews) {
	u.down(func(r *relay) { r.core.Hear(u.downward, news) })
}

func (u *uplink) sendGrant(g *pb.RelayGrant) { u.down(func(r *relay) { r.core.Granted(r.now, g) }) }

func (u *uplink) sendStanding(s *pb.Standing) {
	u.down(func(r *relay) {
		if s.GetEpoch() != u.epoch || s.GetCuts() != u.cuts {
			u.epoch, u.cuts = s.GetEpoch(), s.GetCuts()
			r.core.Hurry(u.epoch)
		}
	})
}
