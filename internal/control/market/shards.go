package market

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// clearShards prices every shard of a pool. A sample is too small to split by
// shard, so each shard is taken to have the whole sample's demand curve, scaled
// by its share of traffic. Its price then depends only on its headroom: the
// supply that the pool would have if all shards were like it.
func (z *zone) clearShards(pool int, supply float64, shards []Shard, raiseOnly bool) (moved bool) {
	headroom := func(s Shard) float64 { return max(supply*s.Capacity/s.Traffic, 1e-9) }
	slices.SortStableFunc(shards, func(a, b Shard) int { return cmp.Compare(headroom(a), headroom(b)) })
	levels := headroomLevels(shards, headroom)

	z.tiers[pool] = nil
	prices := z.levels[pool][:len(levels)]
	for i, level := range levels {
		if i > 0 && prices[i-1] == 0 {
			prices[i] = 0
			continue
		}
		z.prices[pool] = prices[i]
		moved = z.poolConstraint(pool, level, z.own).clear(z.within, raiseOnly) || moved
		prices[i] = z.prices[pool]
	}

	tiers, names, filled, traffic, mean := new([shardTiers]float64), new([shardTiers]string), 0, 0.0, 0.0
	for i := range shards {
		s := &shards[i]
		above, exact := slices.BinarySearch(levels, headroom(*s))
		if s.price = prices[above]; !exact {
			along := math.Log(headroom(*s)/levels[above-1]) / math.Log(levels[above]/levels[above-1])
			s.price = prices[above-1] + (prices[above]-prices[above-1])*along
		}
		mean += s.price * s.Traffic
		for traffic += s.Traffic; filled < shardTiers && float64(filled)+0.5 <= traffic*shardTiers; filled++ {
			tiers[filled], names[filled] = s.price, s.Name
		}
	}
	// What is left of the traffic is for shards that have no gate.
	for ; filled < shardTiers; filled++ {
		tiers[filled] = math.Inf(1)
	}
	z.tiers[pool], z.tierShards[pool], z.prices[pool], z.cheapest[pool] = tiers, names, mean/traffic, slices.Min(prices)
	return moved
}

// headroomLevels picks ascending levels that span the shards, which are sorted:
// the extremes, and then whichever shard is furthest from any level so far.
func headroomLevels(shards []Shard, headroom func(Shard) float64) []float64 {
	levels := slices.Compact([]float64{headroom(shards[0]), headroom(shards[len(shards)-1])})
	for len(levels) < shardLevels {
		var furthest float64
		gap, place := 1.1, -1 // closer than this, interpolation is as good
		for _, s := range shards {
			h := headroom(s)
			if i, exact := slices.BinarySearch(levels, h); !exact {
				if g := min(h/levels[i-1], levels[i]/h); g > gap {
					furthest, gap, place = h, g, i
				}
			}
		}
		if place < 0 {
			break
		}
		levels = slices.Insert(levels, place, furthest)
	}
	return levels
}

// clearForwarded raises a sharded pool's mean price, which only forwarded work pays, until the pool as a whole
// has room. Shards' prices cannot do that: they follow the shards that requests name, which a handler may not call.
// It reports whether the price is now far from before.
func (z *zone) clearForwarded(pool int, supply, before float64) (moved bool) {
	if !slices.ContainsFunc(z.terms.Plans, func(p *pb.PlanTerms) bool {
		return slices.ContainsFunc(p.Forwarded, func(f *pb.ForwardedCost) bool { return f.Pool == z.terms.Pools[pool].Name })
	}) {
		return false
	}
	c := z.poolConstraint(pool, supply, z.own)
	mean := *c.price
	*c.price = math.Inf(1)
	c.target = max(supply, c.load()+z.within*supply) // Shards' own work may be a little over already.
	*c.price = mean
	c.clear(z.within, true)
	return math.Abs(*c.price-before) > 0.005*before
}

// clearFanOut raises a sharded pool's mean price, which stages that fan out pay, until their even
// shares fit beside the work of the requests that name a shard, on the shard with the least room.
// It reports whether the price is now far from before.
func (z *zone) clearFanOut(pool int, supply float64, shards []Shard, before float64) (moved bool) {
	var costs [choose.MaxPlans]float64
	for p := range z.terms.Plans {
		uses, _ := z.compiled.Uses(p)
		for _, u := range uses {
			if u.AllShards && u.Pool == pool {
				costs[p] += u.CostMs
			}
		}
	}
	if slices.Max(costs[:]) == 0 {
		return false
	}
	tightest := slices.MinFunc(shards, func(a, b Shard) int { return cmp.Compare(a.Capacity, b.Capacity) })
	c := z.poolConstraint(pool, supply*tightest.Capacity, z.own)
	c.load = func() (fanned float64) {
		asked := z.demand().asked
		for p, units := range asked {
			fanned += units * costs[p]
		}
		return fanned/float64(len(shards)) + (z.poolLoad(&asked, pool)-fanned)*tightest.Traffic
	}
	mean := *c.price
	*c.price = math.Inf(1)
	c.target = max(c.target, c.load()+z.within*c.target, 1e-9) // The shard's own work may be a little over already.
	*c.price = mean
	c.clear(z.within, true)
	return math.Abs(*c.price-before) > 0.005*before
}
