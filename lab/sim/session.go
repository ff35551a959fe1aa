package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/control/fanout"
	"github.com/lanternfeed/ebb/internal/control/renew"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// role is what differs between a client's session and a gate's.
type role interface {
	hello() *pb.PeerHello
	renewal() *pb.Renewal
	// granted returns what is left of the lease, and whether to renew at once.
	granted(*pb.PeerGrant) (left time.Duration, urgent bool)
}

// session stands where package peer does: it keeps a connection to the relay that the shipped route picks.
type session struct {
	*process
	role   role
	relays []*relayNode
	route  *renew.Route
	due    *alarm
	conn   *peerConn // nil between connections
}

// peerConn is one connection from a client or gate to a relay.
type peerConn struct {
	connection
	session *session
	// Set at the far end:
	relay  *relay
	peer   *fanout.Peer
	moving bool
}

func (s *session) open(p *process, r role, relays []*relayNode) {
	s.process, s.role, s.relays, s.route = p, r, relays, renew.NewRoute(len(relays), p.rand.Uint64())
	s.due = p.newAlarm(s.step)
	s.reconnect()
}

func (s *session) reconnect() {
	s.conn = nil
	next, wait := s.route.Next(s.now)
	s.after(wait, func() {
		conn, to, hello := &peerConn{session: s}, s.relays[next], s.role.hello()
		conn.dial(s.process, to.node, func() { to.relay.accept(conn, hello) }, s.reconnect)
		s.conn = conn
		s.route.Connected(s.now)
		s.step()
	})
}

// send runs do at the relay, if there is a connection.
func (s *session) send(do func(*peerConn)) {
	if conn := s.conn; conn != nil {
		conn.near.send(func() {
			do(conn)
			conn.relay.changed()
		})
	}
}

func (s *session) step() {
	if s.conn == nil {
		return
	}
	switch s.route.Step(s.now) {
	case renew.Ask:
		renewal := s.role.renewal()
		s.send(func(c *peerConn) { c.relay.renew(c, renewal) })
	case renew.Move:
		s.move()
		return
	case renew.Wait:
	}
	s.due.setLate(s.route.Wake(), hostTimerLate)
}

func (s *session) move() {
	s.send(func(c *peerConn) { c.moving = true })
	s.conn.near.close()
	s.reconnect()
}

func (s *session) receive(grant *pb.PeerGrant) {
	left, urgent := s.role.granted(grant)
	s.route.Heard(s.now, left)
	s.route.Far(s.now, grant.GetFar())
	if s.route.Relax(grant.GetRelax()); urgent {
		s.route.Hurry(s.now)
	}
	s.step()
}

func (s *session) beat() {
	s.route.Beat(s.now)
	s.step()
}
