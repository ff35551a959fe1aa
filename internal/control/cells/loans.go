package cells

import (
	"cmp"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A new loan must gain these multiples of what its lender loses: inside a zone, and across zones.
const nearMargin, farMargin = 1.1, 1.2

// loans decides which places the replicas serve. The zero value has made no loan.
type loans struct {
	// serves has the replicas that are not just in their own place. Named cells have no Zone in it.
	serves map[uint64][]Place
	// needed is when each pool last had a Need. began is the first deal, and dealt the last.
	needed       map[string]mono.Time
	began, dealt mono.Time
}

type replica struct {
	*ebbv1.GateRecord
	// serves is where it is now, and next where it is to be.
	serves, next []Place
}

// governs reports whether a gate's place is up to the loans. They stand for a while
// with no Need, since a new leader takes some seconds to learn of the demand.
func (l *loans) governs(now mono.Time, r *ebbv1.GateRecord) bool {
	if !r.GetOpportunistic() {
		return false
	}
	at, needed := l.needed[r.GetPool()]
	return needed && now.Sub(at) < vacantFor || l.serves[r.GetId()] != nil
}

// renew deals the replicas again, if that is due. home gives the place of a gate that is not on loan.
func (l *loans) renew(now mono.Time, records []*ebbv1.GateRecord, needs []*Need, home func(*ebbv1.GateRecord) Place) {
	if l.needed == nil {
		l.needed, l.began = map[string]mono.Time{}, now
	} else if now.Sub(l.dealt) < FormEvery {
		return
	}
	merged, groups := mergeNeeds(needs), map[groupKey][]*replica{}
	if now.Sub(l.began) < lendAfter {
		clear(merged)
	}
	for pool := range merged {
		l.needed[pool] = now
	}
	var replicas []*replica
	for _, record := range records {
		if !record.GetOpportunistic() || now.Sub(max(l.needed[record.GetPool()], l.began)) >= vacantFor {
			continue
		}
		r := &replica{GateRecord: record, serves: placesOf(nil, record)}
		if key := (groupKey{r.GetPool(), r.GetShard()}); r.GetUsable() && merged[key.pool] != nil {
			groups[key] = append(groups[key], r)
		} else {
			r.next = r.serves
		}
		replicas = append(replicas, r)
	}
	shards := map[string]float64{}
	for key := range groups {
		shards[key.pool]++
	}
	for key, group := range groups {
		lend(group, merged[key.pool], 1/shards[key.pool], home)
	}
	l.serves, l.dealt = map[uint64][]Place{}, now
	for _, r := range replicas {
		if len(r.next) > 1 || len(r.next) == 1 && r.next[0] != home(r.GateRecord) && r.next[0] != ownPlace(r.GateRecord) {
			l.serves[r.GetId()] = r.next
		}
	}
}

// roster makes parties as they are named, and keeps their order.
type roster struct {
	list []*party
	at   map[Place]*party
}

func (r *roster) party(at Place) *party {
	if r.at[at] == nil {
		if r.at == nil {
			r.at = map[Place]*party{}
		}
		r.at[at] = &party{Place: at}
		r.list = append(r.list, r.at[at])
	}
	return r.at[at]
}

// lend sets where the replicas of one pool or shard are to be. That gets a share of the pool's demand.
// Zones deal first, as wholes, so a cell gets a replica from afar only if its zone has none to spare.
func lend(replicas []*replica, need *Need, share float64, home func(*ebbv1.GateRecord) Place) {
	zoneOf := map[string]string{} // A named cell is in the first zone that it has requests in, or else gates.
	locate := func(at Place, zone string) Place {
		if at.Cell == "" {
			return at
		}
		if _, known := zoneOf[at.Cell]; !known {
			zoneOf[at.Cell] = zone
		}
		return Place{zoneOf[at.Cell], at.Cell}
	}
	var zones roster
	for _, d := range need.Demand {
		zones.party(Place{Zone: locate(d.Place, d.Zone).Zone}).wanted += share * d.Cores
	}
	homeOf := func(r *replica) Place { return locate(home(r.GateRecord), r.GetZone()) }
	for _, r := range replicas {
		zones.party(Place{Zone: homeOf(r).Zone}).take(r, float64(r.GetCores()))
	}
	(&dealer{Need: need, parties: zones.list, margin: farMargin, holder: func(at Place) *party { return zones.at[Place{Zone: locate(at, "").Zone}] }}).deal()

	for _, zone := range zones.list {
		var places roster
		for _, d := range need.Demand {
			if at := locate(d.Place, d.Zone); at.Zone == zone.Zone {
				places.party(at).wanted += share * d.Cores
			}
		}
		visitors := Place{zone.Zone, Prefix} // No cell has this name, so it wants nothing.
		for _, l := range zone.lots {
			if at := homeOf(l.replica); l.cores > 0 && at.Zone == zone.Zone {
				places.party(at).take(l.replica, l.cores)
			} else if l.cores > 0 {
				places.party(visitors).take(l.replica, l.cores)
			}
		}
		(&dealer{Need: need, parties: places.list, margin: nearMargin, holder: func(at Place) *party { return places.at[locate(at, "")] }}).deal()
		for _, p := range places.list {
			if p.Place != visitors {
				p.settle()
			}
		}
	}
}

// settle adds the party's place to those of the replicas that it has.
func (p *party) settle() {
	at := p.Place
	if at.Cell != "" {
		at.Zone = ""
	}
	for _, l := range p.lots {
		i, found := slices.BinarySearchFunc(l.next, at, func(a, b Place) int { return cmp.Or(cmp.Compare(a.Zone, b.Zone), cmp.Compare(a.Cell, b.Cell)) })
		if l.cores > 0 && !found && len(l.next) < MaxDispatchers {
			l.next = slices.Insert(l.next, i, at)
		}
	}
}
