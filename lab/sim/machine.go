package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// clientsPerMachine is as on the standard rig, where a core carries 500 requests/s of peak.
const clientsPerMachine = 28

// machine is what some clients of a cell share and no gate owns: a core or a network card,
// which handles their messages to and from hosts one at a time, baseline's and extra work's alike.
type machine struct {
	perMessage time.Duration
	free       mono.Time
}

// shareMachines puts a cell's clients on machines.
func (c *cell) shareMachines(perMessage time.Duration) {
	machines := make([]machine, (len(c.spec.Clients)+clientsPerMachine-1)/clientsPerMachine)
	for i, client := range c.spec.Clients {
		m := &machines[i%len(machines)]
		m.perMessage, c.clients[client].machine = perMessage, m
	}
}

// take returns how long a message that reaches the machine now spends in it.
func (m *machine) take(now mono.Time) time.Duration {
	m.free = max(m.free, now).Add(m.perMessage)
	return m.free.Sub(now)
}

// queueing is how long a message sent now spends in the machine at either end. The control
// plane's are left out, as they are few. So is a machine of another loop: see arrival.
func (n *node) queueing(to *node) time.Duration {
	switch {
	case n.machine != nil && (n.loop == to.loop || to.dispatches):
		return n.machine.take(n.now)
	case to.machine != nil && n.loop == to.loop:
		return to.machine.take(n.now)
	}
	return 0
}

// arrival makes a dispatcher's message to a client of another loop wait for that client's machine.
func (n *node) arrival(to *node, e event) event {
	if !n.dispatches || to.machine == nil || n.loop == to.loop {
		return e
	}
	return event{at: e.at, do: func() {
		to.push(event{at: to.now.Add(to.machine.take(to.now)), to: e.to, do: e.do})
	}}
}
