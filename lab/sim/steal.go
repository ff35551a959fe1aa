package sim

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// steal pauses the machines of an occurrence.
func (f *faults) steal(o *scenario.Occurrence) {
	pause := freeze{depth: 1, pauses: 1, stopsCores: 1, counted: 1}
	if o.Asleep {
		pause.stopsCores = 0
	}
	if !o.Counted {
		pause.counted = 0
	}
	relays := f.resolve(o, scenario.Targets{Roles: o.On.Roles, Servers: o.On.Servers})
	for i := range o.Guests {
		g := &o.Guests[i]
		if g.Relay >= 0 {
			r := f.control.relays[g.Relay]
			if relay := (target{node: r.node, desks: r}); slices.Contains(relays, relay) {
				for _, part := range relay.nodes() { // Each is on a loop of its own, and draws the same pauses.
					keepPausing(o, o.Pauses(g), pause, []*node{part.node})
				}
			}
			continue
		}
		var nodes []*node
		for _, t := range f.resolve(o, scenario.Targets{Members: g.Members}) {
			nodes = append(nodes, t.node)
		}
		keepPausing(o, o.Pauses(g), pause, nodes)
		added := o.AddedPauses(g, func() (sum time.Duration) {
			for _, h := range g.Hosts {
				sum += f.hosts[h].extraCPU()
			}
			return sum
		})
		if added != nil {
			keepPausing(o, added, pause, nodes)
		}
	}
}

// keepPausing applies pauses to the nodes of one machine, which share a loop.
func keepPausing(o *scenario.Occurrence, pauses *scenario.Pauses, pause freeze, nodes []*node) {
	l := nodes[0].loop
	resume := func() {
		for _, n := range nodes {
			n.thaw(pause)
		}
	}
	var step func()
	step = func() {
		if length := pauses.Step(); length > 0 {
			for _, n := range nodes {
				n.freeze(pause)
			}
			l.at(l.now.Add(length), resume)
		}
		if pauses.Due < o.End {
			l.at(origin.Add(pauses.Due), step)
		}
	}
	l.at(origin.Add(pauses.Due), step)
}

// extraCPU is what plans have had of the host's cores, through all its lives.
func (n *hostNode) extraCPU() time.Duration {
	if !n.host.dead {
		n.countFrozen()
		n.host.cores.tallyAll()
	}
	return n.pastExtraCPU + n.host.cores.forPlans
}
