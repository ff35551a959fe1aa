package rig

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func load(t *testing.T, name string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load(name)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func parse(t *testing.T, text string) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Parse([]byte("schema: 1\nname: test\nstory: A test.\nseed: 1\nwarmup_s: 0\n" + text))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func laidOut(t *testing.T, s *scenario.Scenario, shape scenario.Shape, timed bool, machines int) *plan {
	t.Helper()
	fleet, err := s.Size(shape, 1)
	if err != nil {
		t.Fatal(err)
	}
	p := &plan{Options: &Options{Scenario: s}, fleet: fleet, setup: node.Setup{Timed: timed}}
	p.seats = layOut(fleet, &p.setup, &Machines{Addrs: make([]string, machines)})
	return p
}

func coresUpTo(n int) (cores []int) {
	for core := range n {
		cores = append(cores, core)
	}
	return cores
}

func TestStandardRigGivesEachMeasuredProcessItsOwnCores(t *testing.T) {
	for _, shape := range []scenario.Shape{{Hosts: 25, HostCores: 1}, {Hosts: 6, HostCores: 4}} {
		p := laidOut(t, load(t, "steady"), shape, false, 1)
		m, err := assignCores(p.seats, coresUpTo(32), shape.HostCores, false)
		if err != nil || m.crowded {
			t.Fatalf("%v: %v, %v", shape, m, err)
		}
		used := slices.Clone(m.lab)
		for _, s := range p.seats {
			if !s.isServer() {
				used = append(used, s.cores...)
			}
			if s.Role == node.Host && (len(s.cores) != shape.HostCores || s.procs != shape.HostCores) {
				t.Errorf("%s has cores %v and GOMAXPROCS %d", s.Name, s.cores, s.procs)
			}
		}
		if slices.Sort(used); !slices.Equal(used, coresUpTo(32)) {
			t.Errorf("%v: cores are shared or left out: %v", shape, used)
		}
		for role, want := range map[node.Role]int{node.Controller: 3, node.Ledger: 3, node.Relay: 2, node.Clients: 3, node.Generator: 1} {
			if got := len(p.withRole(role)); got != want {
				t.Errorf("%v: %d of %s, want %d", shape, got, role, want)
			}
		}
	}
}

func TestBurningOnTooFewCoresIsRefused(t *testing.T) {
	p := laidOut(t, load(t, "steady"), scenario.Shape{Hosts: 25}, false, 1)
	if _, err := assignCores(p.seats, coresUpTo(16), 1, false); err == nil || !strings.Contains(err.Error(), "timed") {
		t.Errorf("got %v, want a refusal that names the way out", err)
	}
}

func TestTimedHostsAreNotSqueezedOntoTooFewCores(t *testing.T) {
	for cores, crowded := range map[int]bool{8: true, 10: false} {
		p := laidOut(t, load(t, "steady"), scenario.Shape{Hosts: 25}, true, 1)
		m, err := assignCores(p.seats, coresUpTo(cores), 1, true)
		if got := len(p.seats[0].cores); err != nil || m.crowded != crowded || got < 5 {
			t.Errorf("%d cores: 25 hosts share %d: %v, %v", cores, got, m, err)
		}
	}
}

func TestFittedFleetRunsOnAnyMachine(t *testing.T) {
	for cores := 1; cores <= 64; cores++ {
		hosts, timed := fit(cores)
		p := laidOut(t, load(t, "steady"), scenario.Shape{Hosts: hosts}, timed, 1)
		m, err := assignCores(p.seats, coresUpTo(cores), 1, timed)
		if err != nil || m.crowded && !timed {
			t.Errorf("%d cores, %d hosts: %v, %v", cores, hosts, m, err)
		}
		for _, s := range p.seats {
			if len(s.cores) == 0 {
				t.Fatalf("%d cores: %s has none", cores, s.Name)
			}
		}
	}
}

func TestLargeFleetsFitMachinesOfEightCores(t *testing.T) {
	for _, size := range []struct {
		hosts, machines int
		timed           bool
	}{{200, 36, false}, {3000, 150, true}} {
		p := laidOut(t, load(t, "mass-reclaim"), scenario.Shape{Hosts: size.hosts}, size.timed, size.machines)
		byMachine := make([][]*seat, size.machines)
		for i := range byMachine {
			p.Machines.Addrs = append(p.Machines.Addrs, fmt.Sprintf("m%d.example", i))
		}
		p.Machines.Insecure = true
		if err := p.addressMachines(); err != nil {
			t.Fatal(err)
		}
		clients := 0
		for _, s := range p.seats {
			byMachine[s.machine] = append(byMachine[s.machine], s)
			clients += len(s.Clients)
		}
		if clients != p.fleet.Clients {
			t.Errorf("%d of %d clients have a process", clients, p.fleet.Clients)
		}
		isReplica := func(s *seat) bool { return strings.HasPrefix(s.Name, "opportunistic") }
		for i, seats := range byMachine {
			if m, err := assignCores(seats, coresUpTo(8), 1, size.timed); err != nil || m.crowded || len(seats) == 0 {
				t.Errorf("%d hosts, machine %d with %d nodes: %v, %v", size.hosts, i, len(seats), m, err)
			}
			if others := slices.DeleteFunc(slices.Clone(seats), isReplica); len(others) != 0 && len(others) != len(seats) {
				t.Errorf("%d hosts: machine %d mixes replicas with other nodes", size.hosts, i)
			}
		}
		if l := p.withRole(node.Ledger); l[0].machine == l[1].machine || l[1].machine == l[2].machine || l[0].machine == l[2].machine {
			t.Errorf("%d hosts: ledger nodes share a machine", size.hosts)
		}
	}
}

func TestStallingSomeClientsLeavesTheOthersProcessesAlone(t *testing.T) {
	p := laidOut(t, parse(t, `duration_s: 5
groups: {some: {pool: clients, fraction: 0.2}}
events: [{at_s: 1, kind: stall, target: [some], for_s: 1}]`), scenario.Shape{Hosts: 25}, false, 1)
	o := &p.fleet.Timeline(nil)[0]
	var frozen []int
	for _, s := range p.seatsOf(o, o.On, leaders{}) {
		frozen = append(frozen, s.Clients...)
	}
	if slices.Sort(frozen); !slices.Equal(frozen, p.fleet.Members["some"].Clients) {
		t.Errorf("froze clients %v, want %v", frozen, p.fleet.Members["some"].Clients)
	}
}

func TestACutReachesARelayThatIsDialedByItsResolvedAddress(t *testing.T) {
	p := laidOut(t, load(t, "synchronized-raise"), scenario.Shape{Hosts: 25}, false, 1)
	p.Machines.Addrs = []string{"localhost"}
	if err := p.addressMachines(); err != nil {
		t.Fatal(err)
	}
	named, cutOff := p.withRole(node.Relay)[0].Addr, p.possibleRules()[0].To.Names
	if !slices.Contains(cutOff, named) || !slices.Contains(cutOff, strings.Replace(named, "localhost", loopback, 1)) {
		t.Errorf("the cut covers %v, which should have %s in both forms", cutOff, named)
	}
}

func TestRolesNameTheRightServers(t *testing.T) {
	p := laidOut(t, load(t, "steady"), scenario.Shape{Hosts: 25}, false, 1)
	for _, s := range p.seats {
		s.Addr = s.Name
	}
	lead := leaders{node.Controller: "controller-1", node.Ledger: "ledger-2"}
	for _, c := range []struct {
		kind scenario.Kind
		role scenario.Role
		lead leaders
		want string
	}{
		{scenario.Crash, scenario.ControllerLeader, lead, "controller-1"},
		{scenario.Crash, scenario.ValueStoreLeader, lead, "ledger-2"},
		{scenario.Crash, scenario.ValueStoreFollower, lead, "ledger-1"},
		{scenario.Crash, scenario.OneRelay, lead, "relay-1"},
		{scenario.Crash, scenario.Controller, lead, "controller-0 controller-1 controller-2"},
		{scenario.Partition, scenario.Controller, lead, "controller-0 controller-1 controller-2 relay-0 relay-1"},
		{scenario.Network, scenario.ValueStoreLeader, nil, "ledger-0 ledger-1 ledger-2"},
		{scenario.Network, scenario.OneRelay, nil, "relay-0 relay-1"},
	} {
		o := &scenario.Occurrence{Event: &scenario.Event{Kind: c.kind}}
		if got := strings.Join(p.endsOf(o, scenario.Targets{Roles: []scenario.Role{c.role}}, c.lead).Names, " "); got != c.want {
			t.Errorf("%s of %s hits %q, want %q", c.kind, c.role, got, c.want)
		}
	}
}

func TestTwoLabsGetDifferentPorts(t *testing.T) {
	taken := map[string]bool{}
	for range 2 {
		p := laidOut(t, load(t, "steady"), scenario.Shape{Hosts: 100}, true, 1)
		release, err := p.addressHere()
		if err != nil {
			t.Fatal(err)
		}
		defer release()
		for _, s := range p.seats {
			for _, addr := range s.listens() {
				if taken[addr] {
					t.Fatalf("%q was given out twice", addr)
				}
				taken[addr] = true
			}
		}
	}
}
