package sim

import (
	"fmt"
	"time"

	"github.com/lanternfeed/ebb/lab/raw"
)

// costRows is the rows in which a run says what its messages cost.
type costRows struct {
	samples    *rows[raw.NodeSample]
	traffic    *rows[raw.Traffic]
	roundTrips *rows[raw.RoundTrip]
}

// sampleCosts records what the rig would of front ends, hosts and servers. No loop may be running.
func (w *world) sampleCosts() {
	at := w.now.Sub(origin)
	if at < 0 || at%raw.TrafficStep != 0 || at > w.Scenario.DurationS.Duration() {
		return
	}
	costs := &w.net.costs
	sample := func(name string, cpu time.Duration) {
		w.costRows.samples.add(raw.NodeSample{At: at, Node: name, CPU: cpu})
	}
	for i, c := range w.cells {
		cpu := time.Duration(c.requests.added)*clientRequestCost + time.Duration(c.attempts)*costs.attempt
		for _, number := range c.spec.Clients {
			n := w.clients[number]
			cpu += time.Duration(n.messages)*n.machine.perMessage + perByte(n.bulkSent, endByteCost)
			if at > 0 {
				w.costRows.traffic.add(raw.Traffic{From: at - raw.TrafficStep, Client: number, Messages: n.messages - n.sampled})
			}
			n.sampled = n.messages
		}
		sample(fmt.Sprint("clients-", i), cpu)
		first := w.clients[c.spec.Clients[0]]
		w.costRows.roundTrips.add(raw.RoundTrip{At: at, Took: first.hop(first.node) + first.hop(first.node)})
	}
	for _, n := range w.hosts {
		if c := n.host.cores; !n.host.dead {
			n.countFrozen()
			c.tallyAll()
			sample(n.name, c.ran+c.besides)
		}
	}
	server := func(n *node, messages int, upkeep float64) {
		sample(n.name, time.Duration(n.messages+messages)*serverMessageCost+time.Duration(upkeep*float64(at)))
	}
	for _, m := range w.control.raft.members {
		server(m.node, 0, costs.controller)
	}
	for _, m := range w.control.ledger.members {
		server(m.node, 0, costs.ledger)
	}
	for _, r := range w.control.relays {
		dispatched := 0
		for _, d := range r.desks {
			dispatched += d.messages
		}
		server(r.node, dispatched, costs.relay)
	}
}
