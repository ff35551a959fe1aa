package sim

import (
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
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

// queueing is how long a message sent now spends in the machine at either end. The
// control plane's are left out: they are few, and its loop may not touch a cell's machines.
func (n *node) queueing(to *node) time.Duration {
	m := n.machine
	if m == nil {
		m = to.machine
	}
	if m == nil || n.loop != to.loop {
		return 0
	}
	m.free = max(m.free, n.now).Add(m.perMessage)
	return m.free.Sub(n.now)
}
