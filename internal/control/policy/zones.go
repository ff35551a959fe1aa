package policy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/census"
	"github.com/lanternfeed/ebb/internal/control/market"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Reach takes the places that each pool's gates serve. It keeps the map.
func (b *Brain) Reach(reach map[string][]cells.Reach) { b.reach = reach }

// zones divides each pool's supply among the zones that can reach it. With no census, the fleet is one zone.
func (b *Brain) zones(supply []float64) (zones []market.Zone) {
	var rate float64
	for _, z := range b.census.Zones() {
		zones, rate = append(zones, market.Zone{Name: z.Name, Rate: z.PerSecond()}), rate+z.PerSecond()
	}
	if rate == 0 || len(zones) == 1 && zones[0].Name == "" {
		rate = b.traffic.rate() // Unlike the census, this outlasts a change of leader.
		zones = []market.Zone{{Rate: rate}}
	}
	for i, p := range b.pools {
		b.apportion(p)
		for n := range zones {
			z := &zones[n]
			share, shardShare := z.Rate/rate, p.shardSpare
			if portion, known := p.portions[z.Name]; known {
				share, shardShare = portion.Share, func(name string) float64 { return portion.Shards[name] }
			}
			z.Pools, z.Shards = append(z.Pools, share*supply[i]), append(z.Shards, b.shards(p, shardShare))
		}
	}
	return zones
}

func (b *Brain) apportion(p *pool) {
	p.portions = map[string]census.Portion{}
	if len(b.reach[p.Name]) == 0 || len(b.census.Zones()) == 0 {
		return
	}
	spareShare := func(shard string) float64 { return p.spare(cmp.Or(p.shards[shard], &p.resource)) }
	for n, portion := range b.census.Divide(p.Name, b.reach[p.Name], spareShare) {
		p.portions[b.census.Zones()[n].Name] = portion
	}
}

// shardSpare is a live shard's spare cores.
func (p *pool) shardSpare(name string) float64 { return p.shards[name].cores * p.spare(p.shards[name]) }

func (p *pool) shardsSpare() (cores float64) {
	for _, name := range p.shardNames {
		cores += p.shardSpare(name)
	}
	return cores
}

// shards lists those of a pool that have some capacity, which may be in any unit.
func (b *Brain) shards(p *pool, capacity func(name string) float64) (shards []market.Shard) {
	if !p.Sharded {
		return nil
	}
	var all market.Shard
	for _, name := range p.shardNames {
		s := market.Shard{Name: name, Traffic: b.traffic.shardWeight(name), Capacity: capacity(name)}
		if all.Traffic, all.Capacity = all.Traffic+s.Traffic, all.Capacity+s.Capacity; s.Capacity > 0 {
			shards = append(shards, s)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(b.traffic.shards)) {
		if p.shards[name] == nil {
			all.Traffic += b.traffic.shards[name].recent
		}
	}
	for i := range shards {
		shards[i].Traffic, shards[i].Capacity = shards[i].Traffic/all.Traffic, shards[i].Capacity/all.Capacity
	}
	return shards
}

func (b *Brain) zonePools() (list []*pb.ZonePoolStatus) {
	for _, p := range b.pools {
		for _, z := range b.out.Terms.GetZones() {
			if terms, portion := named(z.Pools, p.Name), p.portions[z.Name]; terms != nil && p.Gated() {
				list = append(list, &pb.ZonePoolStatus{Pool: p.Name, Zone: z.Name, Cores: portion.Cores, BorrowedCores: portion.Borrowed, Price: terms.Price, Closed: terms.Closed})
			}
		}
	}
	return list
}

// explainZones adds the zones' causes to all. If there are several zones, it also describes each.
func (b *Brain) explainZones(plan string, byZone map[string]map[cause]float64, all map[cause]float64) (zones []*pb.ZoneExplanation) {
	for _, name := range slices.Sorted(maps.Keys(byZone)) {
		given := byZone[name][cause{}]
		delete(byZone[name], cause{})
		main, whole := cause{}, given
		for c, share := range byZone[name] {
			if all[c], whole = all[c]+share, whole+share; share > byZone[name][main] {
				main = c
			}
		}
		i := slices.IndexFunc(b.census.Zones(), func(z *census.Zone) bool { return z.Name == name })
		if i < 0 || len(byZone) == 1 {
			continue
		}
		counted := b.census.Zones()[i]
		z := &pb.ZoneExplanation{Zone: name, RequestsPerS: counted.PerSecond(), Target: ratio(given, whole), Coverage: counted.Coverage(plan)}
		if main.text != "" {
			z.Constraint = main.constraint(ratio(byZone[name][main], whole))
		}
		zones = append(zones, z)
	}
	return zones
}
