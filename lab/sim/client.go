package sim

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/client/room"
	"github.com/lanternfeed/ebb/internal/control/meter"
)

// clientNode is a client through all its lives.
type clientNode struct {
	*node
	cell   *cell
	number int
	// client is the present process's.
	client *client
}

// client stands where a Lanternfeed frontend and its ebb.Client do, round the
// shipped chooser, meter and lease.
type client struct {
	*process
	cell    *cell
	number  int
	chooser *choose.Chooser
	meter   *meter.Client
	session *clientSession
	outbox  outbox

	route    *place.Route
	due      *alarm
	cellName *string // nil until a relay has said
	wanted   bool    // a client that decides nothing dials nothing

	requests int // unanswered
	room     room.Room
	pulse    pulse
	serial   uint64
	attempts []*attempt // in progress
}

func (n *clientNode) bootClient(p *process) {
	seed := p.rand.Uint64()
	c := &client{process: p, cell: n.cell, number: n.number, chooser: choose.NewChooser(seed), meter: meter.NewClient(seed)}
	n.client, c.room.MaxHeld = c, n.cell.maxHeld
	p.idle = func() bool { return c.requests == 0 }
	p.onDeath, p.onThaw = c.noteHeld, func() { c.pulse.thawed(&c.frozen, c.now) }
	c.outbox = outbox{client: c, source: seed}
	c.startRoute()
	c.session = startClientSession(c)
}

func (c *client) decide(in *choose.Input, seat *room.Seat) choose.Decision {
	var hold *room.Hold
	// Each request makes one call, so it needs no signs.
	if *seat, hold = c.room.Enter(c.now, c.now, in.Endpoint, room.Signs{}); hold != nil {
		hold.End()
	}
	if seat.Tell(in); c.cell.off {
		return choose.Decision{Reason: choose.Off}
	}
	if !c.wanted {
		c.wanted = true
		c.aim()
	}
	in.Stalls = c.pulse.stalls
	d := c.chooser.Decide(c.now, in, c.rand.Uint64())
	if d.Plan != nil || d.Reason == choose.Starved {
		c.pulse.want(c.now, d.Reason == choose.Starved)
	}
	place.Vet(c.now, &d, c.line())
	return d
}

// attempt returns the attempt with that id, or nil if it is over.
func (c *client) attempt(id uint64) *attempt {
	if i := slices.IndexFunc(c.attempts, func(a *attempt) bool { return a.place.ID == id }); i >= 0 {
		return c.attempts[i]
	}
	return nil
}
