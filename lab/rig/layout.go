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
	groupSize = scenario.Voters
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
	// batches is set on a model server, which does not look at the network while it burns.
	batches bool
	// proxy is the proxy or twin that shares a host's fate, if it has one. host is the seat whose cores that or a neighbor shares.
	proxy, host *seat
}

func (s *seat) isServer() bool {
	return s.Role == node.Controller || s.Role == node.Relay || s.Role == node.Ledger || s.Role == node.Gateway
}

// tier is a kind of node that has machines of its own when there are enough, so
// that cutting off or losing a machine hits one kind.
type tier struct {
	cores       float64     // that it needs
	first, size int         // its machines
	dealt       map[int]int // by zone
}

// deal gives the machine for the tier's next node in a zone. If the zones can have equally many
// machines, none holds two zones, so that a real network can cut one off.
func (t *tier) deal(zone, zones int) int {
	if t.size%zones != 0 {
		zone, zones = 0, 1
	}
	if t.dealt == nil {
		t.dealt = map[int]int{}
	}
	t.dealt[zone]++
	return t.first + (zone+(t.dealt[zone]-1)*zones)%t.size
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
	relays := f.Relays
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
		// Slots are dealt to the cells in turn.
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
	if zones := len(f.Zones); !m.WholeCells && clients.size%zones == 0 {
		slots = min(f.Clients, (slots+zones-1)/zones*zones) // Clients go to both in turn, so a slot then has one zone's.
	}
	relays = max(relays, control.size-2*groupSize)

	var seats []*seat
	service, crowded := &f.Scenario.Service, possibleEvents(f).Only(scenario.Neighbor)
	for _, h := range f.Hosts {
		s := &seat{Spec: node.Spec{Name: h.Name, Role: node.Host, Host: h.Index, Zone: h.Zone, HasNeighbor: len(crowded.OnHost(h.Index)) > 0}}
		s.batches = h.Pool == scenario.Opportunistic && service.Batch != nil
		switch {
		case m.WholeCells:
			s.machine = clients.first + h.Cell
		case h.Pool == scenario.Opportunistic:
			s.machine = spot.deal(h.Zone, len(f.Zones))
		default:
			s.machine = reserved.deal(h.Zone, len(f.Zones))
		}
		seats = append(seats, s)
	}
	seats = slices.Concat(seats, seatsBeside(f, setup, seats), clientSeats(f, slots, clients, m.WholeCells, setup.ClientProcesses))
	addServers := func(role node.Role, count int) {
		for i := range count {
			zone := f.ServerZone(i)
			seats = append(seats, &seat{Spec: node.Spec{Name: fmt.Sprintf("%s-%d", role, i), Role: role, Zone: zone}, machine: control.deal(zone, len(f.Zones))})
		}
	}
	if !setup.Bare {
		addServers(node.Controller, groupSize)
		addServers(node.Ledger, groupSize)
		addServers(node.Relay, relays)
	} else if setup.Strategy != "" {
		addServers(node.Gateway, len(f.Zones))
	}
	return seats
}

// seatsBeside makes the proxies, the twins and the neighbors of hosts. A timed host plays its own neighbor.
func seatsBeside(f *scenario.Fleet, setup *node.Setup, hosts []*seat) (seats []*seat) {
	add := func(host *seat, role node.Role) *seat {
		s := &seat{Spec: host.Spec, machine: host.machine, host: host}
		s.Name, s.Role = fmt.Sprintf("%s-%d", role, host.Host), role
		seats = append(seats, s)
		return s
	}
	for _, host := range hosts {
		if setup.BehindProxy(f, host.Host) {
			host.proxy = add(host, node.Proxy)
		} else if setup.HasTwin(f, host.Host) {
			host.proxy = add(host, node.Twin)
		}
		if host.HasNeighbor && !setup.Timed {
			add(host, node.Neighbor).HasNeighbor = false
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
// a generator. Unless each is to be alone, clients share a process if they are of one service, and the
// same events freeze it, pause it, kill it and step its clock.
func clientSeats(f *scenario.Fleet, slots int, t *tier, wholeCells, alone bool) []*seat {
	whole := possibleEvents(f).Only(scenario.Stall, scenario.Crash, scenario.Clock, scenario.Steal)
	bySlot, dealt := make([][]int, slots), make([]int, len(f.Cells))
	for c := range f.AllClients() {
		slot, cell := c%slots, f.ClientCell(c)
		if wholeCells {
			slot = cell + dealt[cell]%(slots/len(f.Cells))*len(f.Cells)
		}
		bySlot[slot] = append(bySlot[slot], c)
		dealt[cell]++
	}
	var seats []*seat
	hasGenerator := map[int]bool{}
	for slot := range slots {
		machine, byFate := t.deal(slot%len(f.Zones), len(f.Zones)), map[string]*seat{}
		if !hasGenerator[machine] {
			hasGenerator[machine] = true
			seats = append(seats, &seat{Spec: node.Spec{Name: fmt.Sprintf("generator-%d", machine), Role: node.Generator}, machine: machine})
		}
		for _, c := range bySlot[slot] {
			kind, fate := "clients", ""
			if other := f.OtherOf(c); other != nil {
				kind, fate = "others", other.Name
			}
			if alone {
				fate = fmt.Sprint(c)
			}
			for i, o := range whole {
				if o.On.HasClient(c) {
					fate += fmt.Sprint(" ", i, o.LosesZone(f.ClientZone(c)))
					if o.Pick > 0 && f.Scenario.HasTriggers() || o.Scope == scenario.OnHost {
						fate += fmt.Sprint(" alone ", c)
					} else if o.Scope == scenario.InCell {
						fate += fmt.Sprint(" in ", f.ClientCell(c))
					}
				}
			}
			if byFate[fate] == nil {
				byFate[fate] = &seat{Spec: node.Spec{Name: fmt.Sprintf("%s-%d", kind, c), Role: node.Clients}, machine: machine, slot: slot}
				seats = append(seats, byFate[fate])
			}
			byFate[fate].Clients = append(byFate[fate].Clients, c)
		}
	}
	return seats
}

// possibleEvents has an occurrence for each target that an event may have. What a pick takes
// depends on when triggers fire, so with those it stands for its whole target.
func possibleEvents(f *scenario.Fleet) scenario.Timeline {
	events := slices.DeleteFunc(f.Timeline(earliestTriggers(f.Scenario)), func(o scenario.Occurrence) bool { return o.Round > 0 && o.Pick == 0 })
	for i := range events {
		if o := &events[i]; o.Pick > 0 && f.Scenario.HasTriggers() {
			o.On = f.WholeTarget(o.Event)
		}
	}
	return events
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
