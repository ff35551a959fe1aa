package sim

import (
	"bytes"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/renew"
	"github.com/lanternfeed/ebb/lab/scenario"
	"github.com/lanternfeed/ebb/lanternfeed"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// clientSession hands a client's leases and gates to its chooser.
type clientSession struct {
	session
	client   *client
	place    uint64
	lease    renew.Client
	pools    []renew.Capacity // as last published
	reported mono.Time
}

func startClientSession(c *client) *clientSession {
	s := &clientSession{client: c, place: c.rand.Uint64(), reported: c.now}
	s.open(c.process, s, c.cell.control.relays)
	return s
}

func (s *clientSession) hello() *pb.PeerHello {
	hello := s.lease.Hello(s.place, s.client.cell.name)
	hello.Zone = s.client.cell.fleet.Zones[s.client.zone].Name
	return hello
}

func (s *clientSession) renewal() *pb.Renewal {
	s.client.outbox.flush()
	r := &pb.Renewal{Request: s.lease.Ask(s.now)}
	if span := s.now.Sub(s.reported); span >= renew.ClientReportEvery {
		r.ClientReport, s.reported = s.client.meter.Drain(span), s.now
	}
	return r
}

func (s *clientSession) granted(g *pb.PeerGrant) (time.Duration, bool) {
	if s.client.cell.off { // It decides nothing, so only the messages of its session count.
		s.lease.Apply(s.now, g)
		return s.lease.Left(s.now), false
	}
	if g.GetUnixMs() != 0 {
		s.client.chooser.SetClock(s.now, g.GetUnixMs())
	}
	renewed, gatesChanged := s.lease.Apply(s.now, g)
	if gatesChanged {
		s.publish()
	}
	if renewed {
		s.client.chooser.Renew(s.now, s.client.cell.terms.compile(s.lease.Terms()), s.lease.Expires())
	}
	return s.lease.Left(s.now), false
}

func (s *clientSession) publish() {
	_, pools := s.lease.Supply()
	for _, p := range pools {
		if !slices.ContainsFunc(s.pools, p.Equal) {
			s.client.chooser.Capacity(s.now, p.Pool, p.Cores, p.LostShards...)
		}
	}
	s.pools = pools
	s.client.cellName = new(s.lease.Cell())
	s.client.aim()
}

// termsCache lets a cell's clients share compiled terms, as those of one process do.
type termsCache struct {
	recent [8]struct {
		encoded  []byte
		compiled *choose.Compiled
	}
	next int
}

func (c *termsCache) compile(encoded []byte) *choose.Compiled {
	for _, known := range c.recent {
		if known.compiled != nil && bytes.Equal(known.encoded, encoded) {
			return known.compiled
		}
	}
	terms := new(pb.Terms)
	if err := proto.Unmarshal(encoded, terms); err != nil {
		panic("sim: the leader's terms cannot be read: " + err.Error())
	}
	c.next = (c.next + 1) % len(c.recent)
	slot := &c.recent[c.next]
	slot.encoded, slot.compiled = encoded, choose.Compile(terms)
	return slot.compiled
}

// gateSession announces a gate and hands its leases to its scheduler.
type gateSession struct {
	session
	gate      *gate
	id, count uint64
	cores     int // as announced
	lease     renew.GateLease
	reported  mono.Time
	beating   bool
}

var pools = map[scenario.Pool]string{
	scenario.Serving: lanternfeed.ServingPool, scenario.Feature: lanternfeed.FeaturePool, scenario.Opportunistic: lanternfeed.ReplicaPool,
}

func startGateSession(g *gate) *gateSession {
	s := &gateSession{gate: g, id: g.id, reported: g.now}
	s.open(g.process, s, g.cell.control.relays)
	return s
}

func (s *gateSession) hello() *pb.PeerHello {
	g := s.gate
	s.count, s.cores = s.count+1, g.sched.Workers()
	record := &pb.GateRecord{Id: s.id, Session: s.count, Addr: g.name, Pool: pools[g.spec.Pool], Shard: g.shard(), Cell: g.cell.name, Zone: g.cell.fleet.Zones[g.zone].Name, Cores: uint32(s.cores)}
	return renew.GateHello(record, g.leaving)
}

func (s *gateSession) renewal() *pb.Renewal {
	var report *pb.GateReport
	if span := s.now.Sub(s.reported); span >= renew.GateReportEvery {
		report, s.reported = s.gate.report(), s.now
		s.lease.Observe(span, report)
	}
	r := s.lease.Renewal(s.now)
	r.GateReport = report
	return r
}

func (s *gateSession) granted(m *pb.PeerGrant) (time.Duration, bool) {
	renewed, urgent := s.lease.Apply(s.now, m)
	if renewed {
		s.gate.sched.Grant(s.now, s.lease.Grant())
		s.gate.rearm()
	}
	if conn := s.conn; s.cores != s.gate.sched.Workers() { // Only a hello states them.
		s.after(0, func() {
			if conn != nil && s.conn == conn {
				s.move()
			}
		})
	}
	if s.lease.Grant().Opportunistic && !s.beating {
		s.beating = true
		s.every(renew.HeartbeatEvery, func() { s.send(func(c *peerConn) { c.relay.core.Heartbeat(c.peer) }) })
	}
	return s.lease.Left(s.now), urgent
}

func (s *gateSession) notice(reclaiming bool) {
	s.send(func(c *peerConn) { c.relay.core.Notice(c.peer, reclaiming) })
}
