package cells

import (
	"fmt"
	"slices"
	"strings"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Place is a named cell, or with no Cell, all the formed cells of a zone.
type Place struct{ Zone, Cell string }

// hostPrefix begins no user's name, and no formed cell's.
const hostPrefix = Prefix + "@"

// HostName stands for all the formed cells of a zone, which may be "", in the report of clients that state another zone.
func HostName(zone string) string { return hostPrefix + zone }

// Hosted returns where the work of a reported place runs.
func (p Place) Hosted() Place {
	if zone, isGuest := strings.CutPrefix(p.Cell, hostPrefix); isGuest {
		return Place{Zone: zone}
	}
	return p
}

// placesOf appends the places that a gate's record says it serves. Named cells get no Zone.
func placesOf(places []Place, r *ebbv1.GateRecord) []Place {
	if len(r.GetCells()) > 0 {
		places = append(places, Place{})
	}
	for _, name := range r.GetZoneCells() {
		at := Place{Cell: name}
		if zone, _, formed := Parse(name); formed {
			at = Place{Zone: zone}
		}
		if !slices.Contains(places, at) {
			places = append(places, at)
		}
	}
	if len(places) == 0 {
		return append(places, ownPlace(r))
	}
	return places
}

func ownPlace(r *ebbv1.GateRecord) Place {
	if r.GetCell() != "" {
		return Place{Cell: r.GetCell()}
	}
	return Place{Zone: r.GetZone()}
}

// Borrower returns a cell that a gate is on loan to, or nil.
func Borrower(r *ebbv1.GateRecord) *string {
	for i, name := range r.GetZoneCells() {
		if zone, _, formed := Parse(name); name != r.GetCell() && (!formed || r.GetCell() != "" || zone != r.GetZone()) {
			return &r.GetZoneCells()[i]
		}
	}
	return nil
}

// Reach is the usable gates of one pool, shard and zone that serve the same places.
type Reach struct {
	Shard, Zone string
	Serves      []Place
	Cores       float64
}

// Site tells one of a pool's Reaches from the others. Its gates can stand in for each other.
type Site struct {
	Shard, Zone string
	first       Place
	others      string
}

// Site stays the same while gates come and go.
func (r Reach) Site() Site {
	s := Site{Shard: r.Shard, Zone: r.Zone}
	if len(r.Serves) > 0 {
		s.first = r.Serves[0]
	}
	if len(r.Serves) > 1 {
		s.others = fmt.Sprintf("%q", r.Serves[1:])
	}
	return s
}

// ReachOf sums up the records by pool. It goes by where gates are, which may lag behind where the leader has put them.
func ReachOf(records []*ebbv1.GateRecord) map[string][]Reach {
	type key struct {
		pool string
		Site
	}
	reach, index := map[string][]Reach{}, map[key]int{}
	var places []Place
	for _, r := range records {
		if !r.GetUsable() {
			continue
		}
		places = placesOf(places[:0], r)
		k := key{r.GetPool(), Reach{Shard: r.GetShard(), Zone: r.GetZone(), Serves: places}.Site()}
		i, found := index[k]
		if !found {
			i = len(reach[k.pool])
			index[k], reach[k.pool] = i, append(reach[k.pool], Reach{Shard: k.Shard, Zone: k.Zone, Serves: slices.Clone(places)})
		}
		reach[k.pool][i].Cores += float64(r.GetCores())
	}
	return reach
}
