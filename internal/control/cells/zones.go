package cells

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// lendAfter is how long a zone, pool or shard must have been known before gates are lent across zones.
// A fleet that starts, or is new to this leader, shows itself piece by piece.
const lendAfter = 5 * time.Second

// Zones forms the cells of each zone apart. The gates that state no zone make up the zone "".
//
// Replicas go where Needs say that they earn most, in named cells too. Other gates stay in their zone's cells, and
// are shared with other zones only if those lack the pool or shard, or the gates would be idle. The zero value is ready for use.
type Zones struct {
	// Needs is the latest demand for replicas.
	Needs []*Need

	loans loans
	// named has the named cells of the gates that are on loan, or have been.
	named map[uint64][]string
	zones []*zone // by name, so "" is the first
	// known is since when each pool or shard has had gates.
	known map[groupKey]mono.Time
}

type zone struct {
	Former
	turns  Turns
	opened mono.Time
	// Until these times it counts as having gates, clients that state it, clients in its cells, and its own gates of each pool or shard.
	gatesUntil, statedUntil, clientsUntil mono.Time
	ownUntil                              map[groupKey]mono.Time
}

func (z *zone) isOpen(now mono.Time) bool { return now < max(z.gatesUntil, z.statedUntil) }

// zone returns the named zone. It opens one that is new, or returns "" if there are too many.
func (zs *Zones) zone(now mono.Time, name string) *zone {
	if len(zs.zones) == 0 && name != "" {
		zs.zone(now, "")
	}
	i, found := zs.find(name)
	if !found && len(zs.zones) > MaxZones {
		return zs.zones[0]
	} else if !found {
		zs.zones = slices.Insert(zs.zones, i, &zone{Former: Former{zone: name}, opened: now, ownUntil: map[groupKey]mono.Time{}})
	}
	return zs.zones[i]
}

func (zs *Zones) find(name string) (int, bool) {
	return slices.BinarySearchFunc(zs.zones, name, func(z *zone, name string) int { return cmp.Compare(z.zone, name) })
}

// Form brings the cells up to date with the directory's records, given in a fixed order, and with each zone's load.
func (zs *Zones) Form(now mono.Time, records []*ebbv1.GateRecord, loads map[string]float64) {
	homes := zs.see(now, records)
	zs.closeEmpty(now)
	zs.loans.renew(now, records, zs.Needs, zs.home)
	zs.name(records)
	for _, z := range zs.zones {
		// A client is never split, so a cell beyond their number would only keep its gates idle.
		z.Most, z.Load = max(z.turns.Clients(), 1), loads[z.zone]
		z.Form(now, func(yield func(*ebbv1.GateRecord) bool) {
			for i, r := range records {
				if zs.seats(now, homes[i], z, r) && !yield(r) {
					return
				}
			}
		})
	}
}

func (zs *Zones) home(r *ebbv1.GateRecord) Place {
	if _, found := zs.find(r.GetZone()); !found && r.GetCell() == "" {
		return Place{}
	}
	return ownPlace(r)
}

// seats reports whether a gate belongs in a zone's cells.
func (zs *Zones) seats(now mono.Time, home, z *zone, r *ebbv1.GateRecord) (seated bool) {
	if !zs.loans.governs(now, r) {
		seated = home == z || home != nil && zs.lends(now, home, z, r)
	} else if serves := zs.loans.serves[r.GetId()]; serves != nil {
		seated = slices.Contains(serves, Place{Zone: z.zone})
	} else {
		seated = home == z
	}
	if !seated {
		delete(z.gates, r.GetId()) // It is not lost, so no place is kept for it.
	}
	return seated
}

func (zs *Zones) name(records []*ebbv1.GateRecord) {
	zs.named = map[uint64][]string{}
	for _, r := range records {
		serves := zs.loans.serves[r.GetId()]
		if serves == nil && r.GetCell() != "" && len(r.GetCells())+len(r.GetZoneCells()) > 0 {
			zs.named[r.GetId()] = []string{r.GetCell()}
		}
		for _, at := range serves {
			if at.Cell != "" {
				zs.named[r.GetId()] = append(zs.named[r.GetId()], at.Cell)
			}
		}
	}
}

// see returns the zone of each gate, or nil for one that names its cell.
func (zs *Zones) see(now mono.Time, records []*ebbv1.GateRecord) []*zone {
	homes, known := make([]*zone, len(records)), make(map[groupKey]mono.Time, len(zs.known))
	zs.zone(now, "")
	for i, r := range records {
		if r.GetCell() != "" {
			continue
		}
		z, key := zs.zone(now, r.GetZone()), groupKey{r.GetPool(), r.GetShard()}
		if homes[i] = z; r.GetUsable() {
			known[key], z.gatesUntil, z.ownUntil[key] = cmp.Or(zs.known[key], now), now.Add(vacantFor), now.Add(vacantFor)
		}
	}
	zs.known = known
	return homes
}

// closeEmpty closes the zones that have neither gates nor clients. Clients that state no zone go where there are gates.
func (zs *Zones) closeEmpty(now mono.Time) {
	hasGates := func(z *zone) bool { return now < z.gatesUntil }
	for _, z := range zs.zones {
		maps.DeleteFunc(z.ownUntil, func(_ groupKey, until mono.Time) bool { return now >= until })
	}
	if none := zs.zones[0]; !hasGates(none) && slices.ContainsFunc(zs.zones, hasGates) {
		none.Former = Former{}
	}
	zs.zones = slices.DeleteFunc(zs.zones, func(z *zone) bool { return z.zone != "" && !z.isOpen(now) })
}

func (zs *Zones) lends(now mono.Time, home, to *zone, r *ebbv1.GateRecord) bool {
	key := groupKey{r.GetPool(), r.GetShard()}
	_, hasItsOwn := to.ownUntil[key]
	if !to.isOpen(now) || hasItsOwn && home.zone != "" && now < home.clientsUntil {
		return false
	}
	if now.Sub(max(home.opened, to.opened, zs.known[key])) < lendAfter {
		return len(numbersIn(to.zone, r)) > 0
	}
	return now < to.clientsUntil
}

// Cells returns a gate's cells as its record holds them: the numbers of those in no zone, and the names of the others.
func (zs *Zones) Cells(id uint64) (numbers []uint32, names []string) {
	for _, z := range zs.zones {
		if z.zone == "" {
			numbers = z.Cells(id)
			continue
		}
		for _, number := range z.Cells(id) {
			names = append(names, NameIn(z.zone, number))
		}
	}
	names = append(names, zs.named[id]...)
	return numbers, names[:min(len(names), MaxZoneCells)]
}

// Plan takes in a relay's request, and returns what to tell it of the cells of no zone, and of each zone's.
func (zs *Zones) Plan(now mono.Time, req *ebbv1.RelayRequest) (unzoned *ebbv1.CellPlan, zoned []*ebbv1.CellPlan) {
	none := zs.zone(now, "")
	zs.openForClients(now, req)
	for _, z := range zs.zones {
		var clients *ebbv1.ZoneDemand
		if i := slices.IndexFunc(req.GetZones(), func(d *ebbv1.ZoneDemand) bool { return d.GetZone() == z.zone && d.GetPlaced() > 0 }); i >= 0 {
			clients, z.clientsUntil = req.GetZones()[i], now.Add(vacantFor)
		}
		plan := &ebbv1.CellPlan{Capacity: z.Capacity()}
		if len(plan.Capacity) == 0 && now < z.statedUntil {
			plan.Capacity = []float32{0}
		}
		if z == none || len(plan.Capacity) == 0 {
			continue
		}
		if clients != nil { // Only the relays that have clients in the zone take turns there.
			plan = z.turns.Plan(now, &ebbv1.RelayRequest{Relay: req.GetRelay(), Clients: clients.GetPlaced(), Demand: clients.GetDemand()}, plan.Capacity)
		}
		plan.Zone, zoned = z.zone, append(zoned, plan)
	}
	return none.turns.Plan(now, req, none.Capacity()), zoned
}

// openForClients gives clients a cell in their own zone even if that has no gates, so that what it borrows is weighed against
// the cost, and its demand is known to be there. If no gate states a zone, none is nearer than another, and the clients stay together.
func (zs *Zones) openForClients(now mono.Time, req *ebbv1.RelayRequest) {
	if !slices.ContainsFunc(zs.zones[1:], func(z *zone) bool { return now < z.gatesUntil }) {
		return
	}
	for _, d := range req.GetZones() {
		if d.GetClients() == 0 {
			continue
		}
		if z := zs.zone(now, d.GetZone()); z.zone != "" {
			z.statedUntil = now.Add(vacantFor)
		}
	}
}

// Describe returns how many formed cells a zone has, and how many of the usable gates it borrows from other zones.
func (zs *Zones) Describe(name string, usable []*ebbv1.GateRecord) (cells, borrowed int) {
	if i, found := zs.find(name); found {
		cells = len(zs.zones[i].Capacity())
	}
	here := map[Place]bool{{Zone: name}: true}
	for _, r := range usable {
		if r.GetZone() == name {
			here[ownPlace(r)] = true
		}
	}
	var places []Place
	for _, r := range usable {
		if places = placesOf(places[:0], r); r.GetZone() != name && slices.ContainsFunc(places, func(at Place) bool { return here[at] && at != ownPlace(r) }) {
			borrowed++
		}
	}
	return cells, borrowed
}
