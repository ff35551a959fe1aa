package cells

import (
	"maps"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/rendezvous"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Layout is what a relay knows of the formed cells. The zero value knows of none.
type Layout struct {
	zones   []planned
	allowed Allowed
}

type planned struct {
	*ebbv1.CellPlan
	cores float64
}

func (p planned) cells() int { return len(p.GetCapacity()) }

// Follow takes the plans in the leader's grant. It reports whether clients may have to move, in which case Balance is due.
func (l *Layout) Follow(g *ebbv1.RelayGrant) (changed bool) {
	var zones []planned
	for _, plan := range append([]*ebbv1.CellPlan{g.GetCellPlan()}, g.GetZonePlans()...) {
		if p := (planned{CellPlan: plan}); p.cells() > 0 {
			for _, cores := range p.GetCapacity() {
				p.cores += float64(cores)
			}
			zones, changed = append(zones, p), changed || p.GetOthersDemand() != nil
		}
	}
	if len(zones) == 0 { // A new leader may not have formed any yet.
		return false
	}
	same := slices.EqualFunc(l.zones, zones, func(a, b planned) bool { return a.GetZone() == b.GetZone() && a.cells() == b.cells() })
	l.zones = zones
	return changed || !same
}

// Restrict takes the operators' stops and limits. It reports whether clients may have to move.
func (l *Layout) Restrict(zones []*ebbv1.ZoneAllowance) (changed bool) {
	before := l.allowed
	l.allowed = Allowed{}
	for _, z := range zones {
		if l.allowed[z.GetName()] = z.GetLimit(); z.GetStopped() {
			l.allowed[z.GetName()] = 0
		}
	}
	return !maps.Equal(before, l.allowed)
}

// Place returns the name of a client's cell, unless there are no cells.
func (l *Layout) Place(c *Client) (cell string, ok bool) {
	if len(l.zones) == 0 {
		return "", false
	}
	p := l.zoneOf(c)
	return NameIn(p.GetZone(), c.Cell(p.cells())), true
}

// zoneOf puts a client in the zone that it states. One that states none, or a zone with no cells,
// draws a zone in proportion to the cores that may be used there, by weighted rendezvous hashing.
func (l *Layout) zoneOf(c *Client) (in planned) {
	if i := slices.IndexFunc(l.zones, func(p planned) bool { return p.GetZone() == c.Zone }); i >= 0 && c.Zone != "" || len(l.zones) == 1 {
		in = l.zones[max(i, 0)]
	} else {
		least := math.Inf(1)
		for _, p := range l.zones {
			if score := rendezvous.Score(c.place, p.GetZone(), p.cores*l.allowed.in(p.GetZone())); score <= least {
				in, least = p, score
			}
		}
	}
	if c.in != in.GetZone() {
		c.in, c.among = in.GetZone(), 0
	}
	return in
}

func (l *Layout) byZone(clients []*Client) map[string][]*Client {
	in := map[string][]*Client{}
	for _, c := range clients {
		if len(l.zones) > 0 {
			zone := l.zoneOf(c).GetZone()
			in[zone] = append(in[zone], c)
		}
	}
	return in
}

// Balance evens out the demand in each zone where the relay has the turn.
func (l *Layout) Balance(now mono.Time, clients []*Client) {
	in := l.byZone(clients)
	for _, p := range l.zones {
		Balance(now, p.CellPlan, in[p.GetZone()])
	}
}

// Demand sums up the clients of each zone that has cells.
func (l *Layout) Demand(clients []*Client) (zones []*ebbv1.ZoneDemand) {
	in := l.byZone(clients)
	for _, p := range l.zones {
		here := in[p.GetZone()]
		zones = append(zones, &ebbv1.ZoneDemand{Zone: p.GetZone(), Placed: uint32(len(here)), Demand: Demand(here, p.cells())})
	}
	return zones
}
