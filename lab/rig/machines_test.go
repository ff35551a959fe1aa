package rig

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/node"
	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func laidOutOn(t *testing.T, hosts int, m Machines) *plan {
	t.Helper()
	p := laidOut(t, load(t, "synchronized-raise"), scenario.Shape{Hosts: hosts}, true, 1)
	if err := m.checkLayout(p.fleet); err != nil {
		t.Fatal(err)
	}
	p.seats = layOut(p.fleet, &p.setup, &m)
	return p
}

func TestSplitSaysWhoRunsWhat(t *testing.T) {
	p := laidOutOn(t, 200, Machines{Addrs: make([]string, 72), Split: []int{12, 24, 28, 8}})
	const want = "serving 36-63, feature 36-63, opportunistic 64-71, generator 12-35, clients 12-35, controller 0-2, ledger 3-5, relay 6-11"
	if got := p.whoRunsWhat(); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestZonesShareNoMachineIfEachCanHaveAsMany(t *testing.T) {
	for _, hosts := range []int{75, 90, 150} {
		p := laidOut(t, load(t, "zone-loss"), scenario.Shape{Hosts: hosts}, false, 1)
		used := map[int]bool{}
		for _, s := range layOut(p.fleet, &p.setup, &Machines{Addrs: make([]string, 27), Split: []int{6, 6, 12, 3}}) {
			used[s.machine] = true
			if (s.isServer() || s.Role == node.Host) && s.Zone != s.machine%3 {
				t.Errorf("%d hosts: %s of zone %d is on machine %d", hosts, s.Name, s.Zone, s.machine)
			}
			for _, c := range s.Clients {
				if zone := p.fleet.ClientZone(c); zone != s.machine%3 {
					t.Fatalf("%d hosts: client %d of zone %d is on machine %d", hosts, c, zone, s.machine)
				}
			}
		}
		if len(used) != 27 {
			t.Errorf("%d hosts use %d of 27 machines", hosts, len(used))
		}
	}
}

func TestWholeCellsKeepClientsWithTheirHosts(t *testing.T) {
	const control = 9
	for _, hosts := range []int{25, 110, 3000} {
		cells := len(laidOutOn(t, hosts, Machines{}).fleet.Cells)
		p := laidOutOn(t, hosts, Machines{Addrs: make([]string, control+cells), WholeCells: true})
		for _, s := range p.seats {
			if s.isServer() != (s.machine < control) || s.Role == node.Host && s.machine != control+p.fleet.Hosts[s.Host].Cell {
				t.Fatalf("%d hosts: %s is on machine %d", hosts, s.Name, s.machine)
			}
			for _, c := range s.Clients {
				if s.machine != control+p.fleet.ClientCell(c) {
					t.Fatalf("%d hosts: client %d is on machine %d", hosts, c, s.machine)
				}
			}
		}
	}
}

func TestWholeCellsOfSeveralZonesAreNamedUnlessEbbIsToFormThem(t *testing.T) {
	const control, cells = 66, 159
	p := laidOut(t, load(t, "../soak/full-size.yaml"), scenario.Shape{Hosts: 3000, Cells: cells, Shards: 3}, true, 1)
	for _, s := range layOut(p.fleet, &p.setup, &Machines{Addrs: make([]string, control+cells), WholeCells: true}) {
		for _, c := range s.Clients {
			if cell := p.fleet.ClientCell(c); s.machine != control+cell {
				t.Fatalf("client %d of cell %d is on machine %d", c, cell, s.machine)
			}
		}
	}
	for form, want := range map[bool]string{false: "7", true: ""} {
		p, err := (&Options{Scenario: p.Scenario, Shape: scenario.Shape{Hosts: 300, Shards: 3}, Timed: true, FormCells: form,
			Machines: Machines{Addrs: []string{"a", "b"}, Insecure: true}}).newPlan(0, raw.Treated)
		if p == nil { // A plan comes with an error if it does not fit this machine's cores.
			t.Fatal(err)
		}
		if got := p.setup.CellName(p.fleet, 7); got != want {
			t.Errorf("with form-cells %v, a cell is named %q", form, got)
		}
	}
}

func TestLayoutsThatDoNotMatchTheMachinesAreRefused(t *testing.T) {
	fleet, eight := laidOutOn(t, 200, Machines{}).fleet, make([]string, 8)
	for _, c := range []struct {
		Machines
		want string
	}{
		{Machines{Split: []int{1, 1, 1, 1}}, "the 0 machines"},
		{Machines{Addrs: eight, Split: []int{4, 4}}, "four counts"},
		{Machines{Addrs: eight, Split: []int{4, 2, 2, 0}}, "from 1 up"},
		{Machines{Addrs: eight, WholeCells: true}, "8 cells need a machine each"},
		{Machines{Addrs: eight, WholeCells: true, Split: []int{2, 2, 2, 2}}, "choose one"},
	} {
		if err := c.checkLayout(fleet); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%+v: got %v, want %q", c.Machines, err, c.want)
		}
	}
}

func TestRunsFollowEachOtherAndOnlyTreatedOnesWaitForRecords(t *testing.T) {
	p := laidOutOn(t, 3000, Machines{})
	p.Machines.Start = time.Unix(1e9, 0)
	var free time.Time
	for pair := range 3 {
		for half, arm := range p.arms(pair) {
			s := p.newSchedule(pair, half, p.fleet)
			if reading := s.end.Sub(s.settled); !s.setUp.After(free) || (reading > 30*time.Second) != (arm == raw.Treated) {
				t.Errorf("pair %d, %s: %+v after a run that ends at %v", pair, arm, s, free)
			}
			free = s.end
		}
	}
}
