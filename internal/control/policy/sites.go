package policy

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/census"
	"github.com/lanternfeed/ebb/internal/control/market"
)

// lots says which gates a zone's supply of pool i comes from. A zone that the census lacks draws on them all alike.
func (b *Brain) lots(z market.Zone, i int, whole float64) (lots []census.Lot) {
	p, share := b.pools[i], ratio(z.Pools[i], whole)
	if portion, known := p.portions[z.Name]; known {
		return portion.Lots
	}
	var cores float64
	for _, r := range b.reach[p.Name] {
		cores += r.Cores
	}
	for _, r := range b.reach[p.Name] {
		lots = append(lots, census.Lot{Site: r.Site(), Share: share * ratio(r.Cores, cores)})
	}
	if lots == nil {
		return []census.Lot{{Share: share}}
	}
	return lots
}

// inUse leaves out the lots that none of the service's requests can go to, if it has others.
func inUse(lots []census.Lot) []census.Lot {
	if used := slices.DeleteFunc(slices.Clone(lots), func(l census.Lot) bool { return l.Unused }); len(used) > 0 {
		return used
	}
	return lots
}

// byShard adds up the shares of some lots, each times its weight.
func byShard(lots []census.Lot, weight func(cells.Site) float64) (all float64, shards map[string]float64) {
	shards = map[string]float64{}
	for _, l := range lots {
		share := l.Share * weight(l.Site)
		all, shards[l.Shard] = all+share, shards[l.Shard]+share
	}
	return all, shards
}

func inFull(cells.Site) float64 { return 1 }

// ration sets a zone's supply of pool i, and of each of its shards, to a part of each lot.
func ration(z market.Zone, i int, whole float64, lots []census.Lot, part func(cells.Site) float64) {
	all, shards := byShard(lots, part)
	z.Pools[i] = all * whole
	if len(lots) == 1 && lots[0].Site == (cells.Site{}) { // It is not known where the gates are.
		return
	}
	var open []market.Shard
	for _, s := range z.Shards[i] {
		if s.Capacity = ratio(shards[s.Name], all); s.Capacity > 0 {
			open = append(open, s)
		}
	}
	z.Shards[i] = open
}

// partOf is the service's part of one of a pool's sites. Until it has asked for that site, its part of the whole pool stands in.
func (b *Brain) partOf(p *pool, at cells.Site) float64 {
	key := Shared{Pool: p.Name}
	if part, ok := b.portion.Sites[key][at]; ok {
		return part
	}
	return orWhole(b.portion.Of, key)
}

// rationed returns each zone's supply: the service's part of each site that it reaches, times what allowed leaves of that.
// It also returns the lots behind it, by pool and zone. Those are nil for a pool that is neither shared nor limited.
func (b *Brain) rationed(whole []float64, allowed func(p *pool, zone string, at cells.Site) float64) ([]market.Zone, [][][]census.Lot) {
	zones, all := b.zones(whole), make([][][]census.Lot, len(whole))
	for i, p := range b.pools {
		_, shared := b.portion.Of[Shared{Pool: p.Name}]
		if !shared && !b.limited() {
			continue
		}
		for _, z := range zones {
			lots := b.lots(z, i, whole[i])
			if shared {
				lots = inUse(lots)
			}
			ration(z, i, whole[i], lots, func(at cells.Site) float64 { return b.partOf(p, at) * allowed(p, z.Name, at) })
			all[i] = append(all[i], lots)
		}
	}
	return zones, all
}

// wantsOf spreads each zone's demand for pool i over the sites that it reaches, in proportion to their capacity.
func (b *Brain) wantsOf(i int, whole float64, lotsByZone [][]census.Lot) map[cells.Site]Use {
	uses := map[cells.Site]Use{}
	for n, lots := range lotsByZone {
		load, shardLoads := b.market.Wanted(n, i)
		all, shards := byShard(lots, inFull)
		for _, l := range lots {
			fill := ratio(load, all*whole)
			if shardLoad, sharded := shardLoads[l.Shard]; sharded {
				fill = ratio(shardLoad, shards[l.Shard]*whole)
			}
			use := uses[l.Site]
			use.Size += l.Share
			use.Wants += (fill - use.Wants) * ratio(l.Share, use.Size)
			uses[l.Site] = use
		}
	}
	return uses
}
