package sim

import (
	"slices"

	"github.com/cenkalti/backoff/v5"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/dispatch"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// deskNode is the part of one relay that dispatches on one loop, since the control plane's
// lags by an epoch. It shares its relay's faults.
type deskNode struct {
	*node
	// cell is the first on its loop.
	cell  *cell
	relay *relayNode
	// dispatchers are the present process's, by the name of their cell.
	dispatchers map[string]*dispatcher
	// numbers name its dispatchers in the raw files, through all its lives.
	numbers map[string]int
}

// addDesks gives each relay a desk on its own zone's loop, or else one on each cell's.
func (w *world) addDesks(c *cell) {
	for _, r := range w.control.relays {
		if w.loopsByZone() && r.zone != c.spec.Zone {
			continue
		}
		d := &deskNode{cell: c, relay: r, numbers: map[string]int{}}
		d.node = w.net.add(c.loop, r.name, r.zone, func(*process) { d.dispatchers = map[string]*dispatcher{} })
		d.dispatches, r.desks = true, append(r.desks, d)
		if w.loopsByZone() {
			r.team = c.loop
		}
	}
}

// deskFor returns where a relay dispatches for a cell.
func (c *cell) deskFor(relay, name string) *deskNode {
	relays := c.control.relays
	desks := relays[slices.IndexFunc(relays, func(r *relayNode) bool { return r.name == relay })].desks
	return desks[max(0, slices.IndexFunc(desks, func(d *deskNode) bool { return d.cell.name == name }))]
}

// busiestRelay names the relay that most of the cell's clients use.
func (c *cell) busiestRelay() string {
	users, most := map[string]int{}, c.control.relays[0].name
	for _, i := range c.spec.Clients {
		if l := c.clients[i].client.line(); l != nil {
			if users[l.Addr]++; users[l.Addr] > users[most] {
				most = l.Addr
			}
		}
	}
	return most
}

// dispatcher stands where package desk does, round the shipped scheduler of one cell.
type dispatcher struct {
	*process
	cell   *cell
	number int
	core   *dispatch.Cell
	due    *alarm
}

// briefing is what a relay has told a dispatcher. It belongs to the control plane's loop.
type briefing struct {
	to      *dispatcher
	cell    string
	version uint64
	expires mono.Time
}

func (n *deskNode) dispatcher(name string) *dispatcher {
	if d := n.dispatchers[name]; d != nil {
		return d
	}
	if _, known := n.numbers[name]; !known {
		n.numbers[name] = n.id + len(n.numbers)*len(n.net.nodes)
	}
	d := &dispatcher{process: n.proc, cell: n.cell, number: n.numbers[name]}
	d.core = dispatch.New(dispatch.Config{Name: name, NoDetection: n.cell.control.noDetection, Zone: n.cell.fleet.Zones[n.zone].Name, Quota: n}, d)
	d.due = d.newAlarm(func() {
		if d.now >= d.core.Next() {
			d.core.Advance(d.now)
		}
		d.rearm()
	})
	n.dispatchers[name] = d
	n.pushTo(n.relay.loop, event{at: n.now, do: func() {
		r := n.relay
		r.asking = slices.DeleteFunc(r.asking, func(b *briefing) bool { return b.to.node == d.node && b.cell == name })
		if r.asking = append(r.asking, &briefing{to: d, cell: name}); r.running() {
			r.relay.brief()
		}
	}})
	return d
}

// brief passes the relay's lease and directory to its dispatchers.
func (r *relay) brief() {
	expires := r.core.Expires()
	for _, b := range r.all.asking {
		d := b.to
		if version := r.core.CellVersion(b.cell); version != b.version {
			members := r.core.Members(b.cell)
			b.version = version
			r.pushTo(d.loop, event{at: r.now, to: &d.self, do: func() { d.core.SetGates(d.now, members); d.rearm() }})
		}
		if expires != b.expires {
			b.expires = expires
			r.pushTo(d.loop, event{at: r.now, to: &d.self, do: func() { d.core.Renew(d.now, expires); d.rearm(); d.tellWork(r, b.cell) }})
		}
	}
}

// tellWork passes the dispatcher's work to its relay, and takes back whether the relay is full.
func (d *dispatcher) tellWork(r *relay, cell string) {
	work := d.core.TakeWork()
	d.pushTo(r.loop, event{at: d.now, to: &r.self, do: func() {
		full := r.core.Worked(r.now, cell, work)
		r.pushTo(d.loop, event{at: r.now, to: &d.self, do: func() { d.core.SetFull(d.now, full); d.rearm() }})
	}})
}

// rearm follows every call to the core.
func (d *dispatcher) rearm() { d.due.setLate(d.core.Next(), clientTimerLate) }

func (d *dispatcher) accept(c *clientConn) {
	c.dispatcher, c.joined = d, d.core.Join(d.now, c, "")
	c.far.onClose = func() {
		d.core.Leave(d.now, c.joined)
		d.rearm()
	}
	d.rearm()
}

// gateConn is one connection from a dispatcher to a gate.
type gateConn struct {
	connection
	dispatcher *dispatcher
	host       *dispatch.Host
	// Set at the far end:
	gate   *gate
	number uint64
}

func (l *gateConn) hear(m *pb.FromGate) {
	d := l.dispatcher
	if !d.core.FromGate(d.now, l.host, m) {
		l.near.hangUp()
	}
	d.rearm()
}

func (d *dispatcher) dial(h *dispatch.Host, pauses backoff.BackOff) {
	l, to := &gateConn{dispatcher: d, host: h}, d.cell.hostsByName[h.Addr]
	h.Link = l
	d.sendsWork(to.node)
	l.dial(d.process, to.node, func() { to.host.gate.accept(l) }, func() {
		d.core.Lost(d.now, h)
		d.rearm()
		d.after(pauses.NextBackOff(), func() {
			if h.Link == l {
				d.dial(h, pauses)
			}
		})
	})
}

// The methods below are dispatch.Effects.

func (d *dispatcher) ToClient(to *dispatch.Client, m *pb.ToClient) {
	c := to.Link.(*clientConn)
	c.far.send(func() { c.hear(m) })
}

func (d *dispatcher) ToGate(h *dispatch.Host, m *pb.ToGate) {
	l, bulk := h.Link.(*gateConn), 0
	if m.Job != nil {
		bulk = decodePayload(m.Job.Call).bulk
	}
	l.near.sendBulk(bulk, func() {
		l.gate.sched.Hear(l.gate.now, l.number, m)
		l.gate.rearm()
	})
}

func (d *dispatcher) Dial(h *dispatch.Host) { d.dial(h, dispatch.Redials()) }

func (d *dispatcher) Forget(h *dispatch.Host) {
	h.Link.(*gateConn).near.close()
	h.Link = nil
}

func (d *dispatcher) Using(h *dispatch.Host, using bool) {
	if spec := d.cell.hostsByName[h.Addr].spec; spec.Pool == scenario.Opportunistic {
		d.cell.gateChanges.add(raw.GateChange{Client: d.number, Host: spec.Index, Usable: using, At: d.elapsed()})
	}
}
