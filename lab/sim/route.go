package sim

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/dispatch"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// clientConn is one connection from a client to a dispatcher.
type clientConn struct {
	connection
	client *client
	line   *place.Line
	// Set at the far end:
	dispatcher *dispatcher
	joined     *dispatch.Client
}

func (c *client) startRoute() {
	c.route = place.NewRoute(c.rand.Uint64(), c)
	c.route.Zone = c.cell.fleet.Zones[c.zone].Name
	c.due = c.newAlarm(func() {
		if c.now >= c.route.Next() {
			c.route.Advance(c.now)
		}
		c.rearm()
	})
}

// rearm follows every call to the route.
func (c *client) rearm() { c.due.setLate(c.route.Next(), clientTimerLate) }

func (c *client) aim() {
	if !c.wanted || c.cellName == nil {
		return
	}
	var relays []string
	for _, r := range c.cell.control.relays {
		relays = append(relays, r.name)
	}
	c.route.Aim(c.now, *c.cellName, relays)
	c.rearm()
}

// tellDispatcher follows every request that the meter has counted.
func (c *client) tellDispatcher() {
	if !c.cell.control.unguarded {
		c.route.Report(c.meter.ForDispatcher(c.now))
	}
}

func (c *client) line() *place.Line {
	l, _ := c.route.Current()
	return l
}

func (l *clientConn) hear(m *pb.ToClient) {
	c := l.client
	if c.route.Hear(c.now, l.line, m); c.route.Serves(l.line) {
		c.chooser.SetCell(c.now, m.Terms)
	}
	if a := c.attempt(m.Id); a != nil {
		a.hear(m)
	}
	c.rearm()
}

// The methods below are place.Effects.

func (c *client) Dial(line *place.Line, cell string) {
	l, to := &clientConn{client: c, line: line}, c.cell.deskFor(line.Addr, cell)
	line.Link = l
	c.sendsWork(to.node)
	l.dial(c.process, to.node, func() { to.dispatcher(cell).accept(l) }, func() {
		c.route.Broken(c.now, line, "the connection closed")
		c.rearm()
	})
}

func (c *client) Hangup(line *place.Line) {
	line.Link.(*clientConn).near.close()
	c.after(0, func() {
		for _, a := range slices.Clone(c.attempts) {
			if a.place.Line == line {
				a.miss()
			}
		}
	})
}

func (c *client) Send(line *place.Line, m *pb.FromClient) {
	l, bulk := line.Link.(*clientConn), 0
	for _, step := range m.GetPart().GetSteps() {
		bulk += decodePayload(step.Call).bulk
	}
	l.near.sendBulk(bulk, func() {
		d := l.dispatcher
		d.core.FromClient(d.now, l.joined, m)
		d.rearm()
	})
}
