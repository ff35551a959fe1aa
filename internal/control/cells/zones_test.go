package cells

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// region is a fleet in zones, with its leader and one relay.
type region struct {
	fleet
	zones   Zones
	layout  Layout
	clients []*Client
}

// newRegion has 200 serving hosts, 40 replicas and 100 clients in each zone.
func newRegion(zones ...string) *region {
	r := &region{}
	for _, zone := range zones {
		r.addIn(zone, "serving", 200)
		r.addIn(zone, "replica", 40)
		r.addClients(zone, 100)
	}
	return r
}

func (r *region) addIn(zone, pool string, count int) {
	r.add(pool, "", 1, count)
	for _, record := range r.records[len(r.records)-count:] {
		record.Zone = zone
	}
}

func (r *region) addClients(zone string, count int) {
	for range count {
		c := NewClient(uint64(len(r.clients)), nil)
		c.Zone, r.clients = zone, append(r.clients, c)
	}
}

func (r *region) run(d time.Duration) {
	for range d / FormEvery {
		r.now = r.now.Add(FormEvery)
		r.zones.Form(r.now, r.records, nil)
		var grant ebbv1.RelayGrant
		req := &ebbv1.RelayRequest{Clients: uint32(len(r.clients)), Zones: r.layout.Demand(r.clients)}
		for _, c := range r.clients {
			req.Zones = append(req.Zones, &ebbv1.ZoneDemand{Zone: c.Zone, Clients: 1})
		}
		grant.CellPlan, grant.ZonePlans = r.zones.Plan(r.now, req)
		r.layout.Follow(&grant)
		for _, record := range r.records {
			if numbers, names := r.zones.Cells(record.Id); len(numbers)+len(names) > 0 {
				if !slices.Equal(names, record.ZoneCells) {
					r.moves++
				}
				record.Cells, record.ZoneCells = numbers, names
			}
		}
	}
}

// expect checks from which zones the clients of one zone get a pool. Each of them must get it.
func (r *region) expect(t *testing.T, zone, pool string, want ...string) {
	t.Helper()
	from := map[string]bool{}
	for _, c := range r.clients {
		if c.Zone != zone {
			continue
		}
		name, _ := r.layout.Place(c)
		in, number, _ := Parse(name)
		reached := false
		for _, g := range r.records {
			if g.Pool == pool && slices.Contains(numbersIn(in, g), number) {
				from[g.Zone], reached = true, true
			}
		}
		if !reached {
			t.Fatalf("the cell %q, of a client in %q, has no gate of %s", name, zone, pool)
		}
	}
	if got := slices.Sorted(maps.Keys(from)); !slices.Equal(got, want) {
		t.Fatalf("the clients of %q get %s from %q, want %q", zone, pool, got, want)
	}
}

func TestCellsStayInsideAZoneThroughAChangeOfLeader(t *testing.T) {
	r := newRegion("a", "b", "c")
	r.run(10 * time.Second)
	r.moves, r.zones = 0, Zones{}
	r.run(2 * vacantFor)
	for _, zone := range []string{"a", "b", "c"} {
		r.expect(t, zone, "serving", zone)
		r.expect(t, zone, "replica", zone)
	}
	if cells, borrowed := r.zones.Describe("a", r.records); r.moves > 0 || cells < 2 || borrowed > 0 {
		t.Errorf("%d gates moved, and a zone has %d cells that borrow %d gates", r.moves, cells, borrowed)
	}
}

func TestAZoneBorrowsOnlyThePoolThatItLacksAndOnlyWhileItDoes(t *testing.T) {
	r := newRegion("a", "b", "c")
	r.run(10 * time.Second)
	r.remove(func(g *ebbv1.GateRecord) bool { return g.Zone == "c" && g.Pool == "replica" })
	r.moves = 0
	if r.run(vacantFor / 2); r.moves > 0 {
		t.Errorf("a reclaim moved %d gates at once", r.moves)
	}
	r.run(vacantFor)
	r.expect(t, "c", "replica", "a", "b")
	r.expect(t, "c", "serving", "c")
	r.expect(t, "a", "replica", "a")
	r.moves, r.zones = 0, Zones{}
	if r.run(2 * lendAfter); r.moves > 0 {
		t.Errorf("a new leader moved %d gates", r.moves)
	}
	r.addIn("c", "replica", 40)
	r.run(2 * vacantFor)
	r.expect(t, "c", "replica", "c")
}

func TestAZoneGivesBackReservedGatesOnceItHasItsOwn(t *testing.T) {
	for _, own := range []int{1, 200} {
		r := newRegion("a")
		r.addClients("b", 100)
		r.run(10 * time.Second)
		r.expect(t, "b", "serving", "a")
		r.addIn("b", "serving", own)
		r.run(FormEvery)
		r.expect(t, "b", "serving", "b")
		r.expect(t, "a", "serving", "a")
	}
}

func TestNoGateAndNoClientIsLeftOutByItsZone(t *testing.T) {
	r := newRegion("a")
	r.addIn("only gates", "replica", 40)
	r.addIn("", "replica", 40)
	r.run(10 * time.Second)
	r.expect(t, "a", "replica", "", "a", "only gates")

	r = newRegion("a", "b")
	r.addClients("only clients", 50)
	r.addClients("", 50)
	r.run(10 * time.Second)
	r.expect(t, "only clients", "replica", "a", "b")
	r.expect(t, "", "replica", "a", "b")
	r.remove(func(g *ebbv1.GateRecord) bool { return g.Zone == "b" })
	r.run(vacantFor + lendAfter)
	r.expect(t, "b", "serving", "a")
}

func TestGatesOfZonesPastTheLimitAreStillUsed(t *testing.T) {
	r := &region{}
	for i := range 2 * MaxZones {
		r.addIn(fmt.Sprint(i), "serving", 1)
		r.addClients(fmt.Sprint(i), 1)
	}
	r.run(10 * time.Second)
	for _, g := range r.records {
		if len(g.Cells)+len(g.ZoneCells) == 0 || len(r.zones.zones) > MaxZones+1 {
			t.Fatalf("%v, with %d zones", g, len(r.zones.zones))
		}
	}
}

func TestNamedCellsAreLeftAlone(t *testing.T) {
	r := &region{}
	r.addIn("", "serving", 1003)
	for _, g := range r.records[3:] {
		g.Cell = "east"
	}
	r.run(FormEvery)
	plan, _ := r.zones.Plan(r.now, &ebbv1.RelayRequest{})
	if numbers, names := r.zones.Cells(4); !slices.Equal(plan.Capacity, []float32{3}) || len(numbers)+len(names) > 0 {
		t.Errorf("capacity %v, and a gate of a named cell is in %v and %v", plan.Capacity, numbers, names)
	}
}

func TestClientsThatStateNoZoneLeaveAStoppedOne(t *testing.T) {
	r := newRegion("a", "b")
	r.addClients("", 50)
	r.run(10 * time.Second)
	if !r.layout.Restrict([]*ebbv1.ZoneAllowance{{Name: "a", Stopped: true, Limit: 1}}) {
		t.Error("a stop moves no client")
	}
	r.expect(t, "", "serving", "b")
	r.expect(t, "a", "serving", "a")
	r.layout.Restrict(nil)
	r.expect(t, "", "serving", "a", "b")
}
