package rig

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/scenario"
)

const (
	groupSize     = 3 // controllers, and ledger nodes
	peersPerRelay = 2000
	// rpsPerSlot gives the standard rig's 1,500 requests/s three cores of clients.
	rpsPerSlot = 500
	// timedHostLoad is about how much of a real core a timed host's virtual core uses.
	timedHostLoad = 0.2
	// tieredFrom is how many machines it takes for each tier to have its own.
	tieredFrom = groupSize + 3
)

// seat is the place of one node, which successive processes may fill.
type seat struct {
	node.Spec // all but Setup
	machine   int
	// slot is shared by the processes of clients that share a core.
	slot int
	// gate is a host's address for extra work. Addr is its address for baseline.
	gate  string
	cores []int
	// procs is its GOMAXPROCS.
	procs int
}

func (s *seat) isServer() bool {
	return s.Role == node.Controller || s.Role == node.Relay || s.Role == node.Ledger || s.Role == node.Gateway
}

// tier is a kind of node that has machines of its own when there are enough, so
// that cutting off or losing a machine hits one kind.
type tier struct {
	cores       float64 // that it needs
	first, size int     // its machines
	dealt       int
}

func (t *tier) deal() int {
	t.dealt++
	return t.first + (t.dealt-1)%t.size
}

// checkLayout reports a layout that does not match the machines and the fleet.
func (m *Machines) checkLayout(f *scenario.Fleet) error {
	sum := 0
	for _, n := range m.Split {
		sum += n
	}
	switch {
	case m.WholeCells && m.Split != nil:
		return errors.New("split and whole-cells each lay the machines out: choose one")
	case m.WholeCells && len(m.Addrs) <= len(f.Cells):
		return fmt.Errorf("whole-cells: %d cells need a machine each, and the control plane at least one more, but there are %d", len(f.Cells), len(m.Addrs))
	case m.Split != nil && (len(m.Split) != 4 || slices.Min(m.Split) < 1 || sum != len(m.Addrs)):
		return fmt.Errorf("split: need four counts from 1 up that add up to the %d machines, not %v", len(m.Addrs), m.Split)
	}
	return nil
}

// layOut lists a run's nodes and gives each a machine. Hosts come first, by index
// in the fleet. Every machine computes the same list.
func layOut(f *scenario.Fleet, setup *node.Setup, m *Machines) []*seat {
	relays := 2 + (f.Clients+f.IdleClients+len(f.Hosts))/peersPerRelay
	slots := min(f.Clients, int(math.Ceil(f.PeakRPS/rpsPerSlot)))
	perHost, replicas := float64(f.Shape.HostCores), len(f.Pool(scenario.Opportunistic))
	if setup.Timed {
		perHost *= timedHostLoad
	}
	control := &tier{cores: float64(groupSize+relays) + f.PeakRPS/10_000, size: groupSize}
	clients := &tier{cores: float64(slots) * 7 / 6, size: 1} // with a generator on each machine
	reserved := &tier{cores: perHost * float64(len(f.Hosts)-replicas), size: 1}
	spot := &tier{cores: perHost * float64(replicas), size: 1}
	switch cells := len(f.Cells); {
	case m.WholeCells:
		// Clients, slots and each pool's hosts are all dealt to the cells in turn.
		slots, control.size = min(f.Clients, (slots+cells-1)/cells*cells), len(m.Addrs)-cells
		clients.first, clients.size = control.size, cells
	case m.Split != nil:
		for i, t := range []*tier{control, clients, reserved, spot} {
			t.size = m.Split[i]
		}
		lineUp(control, clients, reserved, spot)
	default:
		shareOut(max(1, len(m.Addrs)), control, clients, reserved, spot)
	}
	relays = max(relays, control.size-2*groupSize)

	var seats []*seat
	for _, h := range f.Hosts {
		s := &seat{Spec: node.Spec{Name: h.Name, Role: node.Host, Host: h.Index}}
		switch {
		case m.WholeCells:
			s.machine = clients.first + h.Cell
		case h.Pool == scenario.Opportunistic:
			s.machine = spot.deal()
		default:
			s.machine = reserved.deal()
		}
		seats = append(seats, s)
	}
	seats = append(seats, clientSeats(f, slots, clients)...)
	if setup.Bare {
		if setup.Strategy != "" {
			seats = append(seats, &seat{Spec: node.Spec{Name: "gateway-0", Role: node.Gateway}, machine: control.deal()})
		}
		return seats
	}
	for _, group := range []struct {
		role node.Role
		size int
	}{{node.Controller, groupSize}, {node.Ledger, groupSize}, {node.Relay, relays}} {
		for i := range group.size {
			seats = append(seats, &seat{Spec: node.Spec{Name: fmt.Sprintf("%s-%d", group.role, i), Role: group.role}, machine: control.deal()})
		}
	}
	return seats
}

// shareOut gives each spare machine to the tier whose machines are fullest. With
// too few machines, every tier is spread over all of them.
func shareOut(machines int, tiers ...*tier) {
	if machines < tieredFrom {
		for _, t := range tiers {
			t.size = machines
		}
		return
	}
	for range machines - tieredFrom {
		slices.MaxFunc(tiers, func(a, b *tier) int {
			return cmp.Compare(a.cores/float64(a.size), b.cores/float64(b.size))
		}).size++
	}
	lineUp(tiers...)
}

// lineUp puts each tier's machines after those of the one before.
func lineUp(tiers ...*tier) {
	for i, t := range tiers[1:] {
		t.first = tiers[i].first + tiers[i].size
	}
}

// clientSeats deals the clients to processes, and gives each machine that has any
// a generator. Clients share a process only if the same events freeze it, kill it
// and step its clock.
func clientSeats(f *scenario.Fleet, slots int, t *tier) []*seat {
	var whole scenario.Timeline
	for _, o := range f.Timeline(earliestTriggers(f.Scenario)) {
		if o.Round == 0 && (o.Kind == scenario.Stall || o.Kind == scenario.Crash || o.Kind == scenario.Clock) {
			whole = append(whole, o)
		}
	}
	var seats []*seat
	hasGenerator := map[int]bool{}
	for slot := range slots {
		machine, byFate := t.deal(), map[string]*seat{}
		if !hasGenerator[machine] {
			hasGenerator[machine] = true
			seats = append(seats, &seat{Spec: node.Spec{Name: fmt.Sprintf("generator-%d", machine), Role: node.Generator}, machine: machine})
		}
		for c := slot; c < f.Clients+f.IdleClients; c += slots {
			var hitBy []int
			for _, o := range whole {
				if o.On.HasClient(c) {
					hitBy = append(hitBy, o.Index)
				}
			}
			fate := fmt.Sprint(hitBy)
			if byFate[fate] == nil {
				byFate[fate] = &seat{Spec: node.Spec{Name: fmt.Sprintf("clients-%d", c), Role: node.Clients}, machine: machine, slot: slot}
				seats = append(seats, byFate[fate])
			}
			byFate[fate].Clients = append(byFate[fate].Clients, c)
		}
	}
	return seats
}

// earliestTriggers fires every trigger as soon as it can.
func earliestTriggers(s *scenario.Scenario) scenario.Triggered {
	earliest := scenario.Triggered{}
	for i, e := range s.Events {
		if e.Trigger != nil {
			earliest[i] = e.Trigger.FromS.Duration()
		}
	}
	return earliest
}
