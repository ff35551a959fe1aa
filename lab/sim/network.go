package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// network is the links and their faults. It changes only between epochs.
type network struct {
	// Every message takes delay, and up to jitter, more than it would on one machine.
	delay, jitter time.Duration
	// betweenZones is added to that for a message that leaves its zone.
	betweenZones time.Duration

	costs machineCosts

	rules []rule
	nodes []*node
}

// rule impairs or cuts the traffic from some nodes to others for a while.
type rule struct {
	from, to   []bool // by node id; nil is every node
	bothWays   bool
	start, end mono.Time

	delay, jitter time.Duration
	loss          float64
	// A cut drops what is sent, unless late, when it holds it until the end.
	cut, late bool
}

func (w *network) add(l *loop, name string, zone int, boot func(*process)) *node {
	n := &node{loop: l, net: w, id: len(w.nodes), name: name, zone: zone, boot: boot}
	w.nodes = append(w.nodes, n)
	return n
}

func (r *rule) covers(from, to *node) bool {
	joins := func(a, b *node) bool { return r.from[a.id] && (r.to == nil || r.to[b.id]) }
	return r.start <= from.now && from.now < r.end && (joins(from, to) || r.bothWays && joins(to, from))
}

// reaches reports whether two nodes of one loop can talk both ways.
func (n *node) reaches(other *node) bool {
	for i := range n.net.rules {
		if r := &n.net.rules[i]; n != other && (r.cut || r.loss == 1) && (r.covers(n, other) || r.covers(other, n)) {
			return false
		}
	}
	return true
}

// cutUntil is when the cuts that are now in force towards a node end, or zero if there are none.
func (n *node) cutUntil(to *node) (end mono.Time) {
	for i := range n.net.rules {
		if r := &n.net.rules[i]; r.cut && r.covers(n, to) {
			end = max(end, r.end)
		}
	}
	return end
}

func (w *network) messageCost() time.Duration {
	if w.delay > 0 {
		return farMessageCost
	}
	return messageCost
}

// leastHop is the least that a message to another node takes.
func (n *node) leastHop(to *node) time.Duration {
	if n.zone != to.zone {
		return hopLeast + n.net.delay + n.net.betweenZones
	}
	return hopLeast + n.net.delay
}

// hop draws how long a sound link takes, one way.
func (n *node) hop(to *node) time.Duration {
	return n.leastHop(to) + time.Duration(n.rand.ExpFloat64()*float64(hopExtra)) + n.upTo(n.net.jitter)
}

// transit draws when a message sent now arrives. If it is dropped, that is when the cut ends.
func (n *node) transit(to *node) (at mono.Time, dropped bool) {
	n.messages++
	return n.travel(to, n.queueing(to))
}

// onward is transit for a message that a cut held. It has been through its sender's machine already.
func (n *node) onward(to *node) (at mono.Time, dropped bool) {
	if n.machine != nil {
		return n.travel(to, 0)
	}
	return n.transit(to)
}

func (n *node) travel(to *node, queued time.Duration) (at mono.Time, dropped bool) {
	takes, leaves := n.hop(to)+queued, n.now
	if mean := n.net.costs.relayTakes; to.dispatches && mean > 0 {
		takes += time.Duration(n.rand.ExpFloat64() * float64(mean))
	}
	for i := range n.net.rules {
		r := &n.net.rules[i]
		if !r.covers(n, to) {
			continue
		}
		takes += r.delay + n.upTo(r.jitter)
		for losses := 0; losses < maxRetransmits && n.rand.Float64() < r.loss; losses++ {
			takes += retransmitAfter << losses
		}
		if r.cut {
			leaves, dropped = max(leaves, r.end), dropped || !r.late
		}
	}
	return leaves.Add(takes), dropped
}

// post sends a message that needs no connection: arrive runs at the other node, dead or alive.
func (n *node) post(to *node, arrive func()) { n.postBulk(to, 0, arrive) }

// postBulk is post for a message with bulk.
func (n *node) postBulk(to *node, bulk int, arrive func()) {
	hauled := n.haul(to, bulk)
	if at, dropped := n.transit(to); !dropped {
		n.pushTo(to.loop, event{at: max(at, hauled), do: arrive})
	}
}

// socket is one end of a connection, which keeps its messages in order as TCP does.
type socket struct {
	port
	local, remote *node
	peer          *socket
	// onClose runs when the other end closes, or the connection breaks.
	onClose func()

	index  int // in the process's sockets
	last   mono.Time
	broken bool      // a cut has made a hole in what this end sent
	held   []pending // by a cut
}

// connection is both ends, each of which belongs to its own node's loop.
type connection struct{ near, far socket }

// dial opens the connection without waiting, as what is sent queues behind the
// opening. accept runs in the other process. A refusal arrives as a close.
func (c *connection) dial(from *process, to *node, accept, onClose func()) {
	c.near = socket{port: port{wire: true}, local: from.node, remote: to, peer: &c.far, onClose: onClose}
	c.far = socket{port: port{wire: true}, local: to, remote: from.node, peer: &c.near}
	c.near.bind(from)
	c.near.transmit(nil, func() {
		if c.far.bind(to.proc); to.proc.dead && !to.proc.silent {
			c.far.close()
		}
		c.far.deliver(accept)
	})
}

func (s *socket) bind(p *process) {
	s.proc, s.index, p.sockets = p, len(p.sockets), append(p.sockets, s)
}

// send runs do in the other process, unless the connection ends first.
func (s *socket) send(do func()) {
	if s.closed {
		return
	}
	if s.proc.cores != nil && s.proc.sidecar == nil {
		s.proc.cores.charge()
	}
	s.transmit(&s.peer.port, do)
}

func (s *socket) transmit(to *port, do func()) { s.carry(s.local.transit, to, do) }

func (s *socket) carry(leg func(*node) (mono.Time, bool), to *port, do func()) {
	at, dropped := leg(s.remote)
	switch healed := s.local.cutUntil(s.remote); {
	case s.broken:
	case dropped:
		s.broken = true
		s.local.push(event{at: at, to: &s.port, do: s.hangUp})
	case healed != 0 || len(s.held) > 0:
		if s.held = append(s.held, pending{to, do}); len(s.held) == 1 {
			s.local.at(healed, s.release)
		}
	default:
		s.last = max(s.last, at)
		s.local.pushTo(s.remote.loop, s.local.arrival(s.remote, event{at: s.last, to: to, do: do}))
	}
}

// release sends what a cut held, which another cut may by now hold or drop.
func (s *socket) release() {
	held := s.held
	s.held = nil
	for _, m := range held {
		s.carry(s.local.onward, m.to, m.do)
	}
	if s.closed {
		s.tellClosed()
	}
}

// close ends the connection. The other end learns so when the network lets it.
func (s *socket) close() {
	if s.closed {
		return
	}
	s.closed = true
	sockets := s.proc.sockets
	last := sockets[len(sockets)-1]
	last.index, sockets[s.index] = s.index, last
	s.proc.sockets = sockets[:len(sockets)-1]
	s.tellClosed()
}

func (s *socket) tellClosed() {
	if len(s.held) == 0 {
		at, _ := s.local.transit(s.remote)
		s.local.pushTo(s.remote.loop, event{at: max(s.last, at), to: &s.peer.port, do: s.peer.hangUp})
	}
}

// hangUp closes the socket and tells its owner.
func (s *socket) hangUp() {
	if s.closed {
		return
	}
	s.close()
	if s.onClose != nil {
		s.onClose()
	}
}
