package market

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Zone is one zone's requests, and the supply that they can reach.
type Zone struct {
	Name string
	Rate float64 // requests a second
	// Limited says that an operator has cut its supply, so that demand should sooner fall short of that than pass it.
	Limited bool
	// In the order of the terms' pools:
	Pools  []float64 // CPU-milliseconds a second
	Shards [][]Shard
}

// Shard is a shard that has supply in a zone.
type Shard struct {
	Name string
	// Traffic is the shard's share of requests, and Capacity its share of the pool's supply.
	Traffic, Capacity float64

	price float64
}

// Limits hold for all zones together. Each list is in the order of the terms.
type Limits struct {
	Caps []float64 // per second
	// Attempts is the most of each plan in a second, and may be infinite.
	Attempts []float64
	// Strict is the set of plans whose Attempts must hold even if every booking fails, and its request turns to them.
	Strict uint16
	// Coverage is the most of each segment's requests that may attempt a plan.
	Coverage []float64
	// Overruns is how much more of its pools each plan takes than its costs say, as a share of those.
	Overruns [choose.MaxPlans]float64
	// Shared is the set of pools of which the zones have only a part.
	Shared uint16
	// OwnMix prices each zone for its own offers, if it has enough. Otherwise all zones are taken to have the same mix.
	OwnMix bool
	// LiveFirst keeps dark plans to what live ones leave.
	LiveFirst bool
	// Fair gives equal parts of what is scarce to plans that are never offered together.
	Fair bool
}

// zone is one zone's part of a market.
type zone struct {
	*Market
	Zone
	quotes
	// own is its part of the sample.
	own *tally
	// few is its own offers, if they are too few to be its part, or else nil. A limited zone's prices must hold for them too.
	few *tally
	// coarse is a part of own, for loss curves, and bySegment has all zones' bids of each segment. They are made when first needed.
	coarse    *tally
	bySegment map[int]*tally
	// wins is the requests a second that win each plan at the final prices, by segment.
	wins [][choose.MaxPlans]float64

	// tiers holds a sharded pool's prices, at evenly spaced quantiles of its
	// traffic. Bid i pays tier i mod shardTiers. It is nil for other pools.
	tiers choose.ShardPrices
	// tierShards names a shard of each tier.
	tierShards [choose.MaxPools]*[shardTiers]string
	// cheapest is the least price of any of a sharded pool's shards.
	cheapest [choose.MaxPools]float64
}

// quotes is what the next market takes over from a zone.
type quotes struct {
	prices [choose.MaxPools]float64
	// levels are shards' prices by headroom.
	levels [choose.MaxPools][shardLevels]float64
	losses [choose.MaxPools]lossCurve
}

// lossCurve is the prices that clients go by when a pool shrinks, and when and for what supply it was drawn.
type lossCurve struct {
	prices []float64
	at     mono.Time
	supply float64
}

// enter replaces the zones, which keep their quotes.
func (m *Market) enter(zones []Zone) {
	old, parts := m.zones, max(min(len(zones), sampleParts, len(m.bids)/leastPart), 1)
	m.zones = nil
	from := map[string][]*bid{}
	for i := 0; i < len(m.bids) && m.limits.OwnMix && len(zones) > 1; i++ {
		b := &m.bids[i]
		from[b.offer.From] = append(from[b.offer.From], b)
	}
	for n, supply := range zones {
		z := &zone{Market: m, Zone: supply, bySegment: map[int]*tally{}}
		z.Pools, z.Shards = slices.Clone(z.Pools), slices.Clone(z.Shards)
		for i, shards := range z.Shards {
			z.Shards[i] = slices.Clone(shards)
		}
		if i := slices.IndexFunc(old, func(o *zone) bool { return o.Name == z.Name }); len(old) > 0 {
			z.quotes = old[max(i, 0)].quotes
		}
		own := from[z.Name]
		if len(own) < leastOwn {
			if len(own) > 0 {
				z.few = m.newTally(own, 1)
			}
			own = make([]*bid, 0, len(m.bids)/parts+1)
			for i := n % parts; i < len(m.bids); i += parts {
				own = append(own, &m.bids[i])
			}
		}
		z.own = m.newTally(own, 1)
		m.zones = append(m.zones, z)
	}
}

// Zones returns what the zones were last solved for.
func (m *Market) Zones() (zones []Zone) {
	for _, z := range m.zones {
		zones = append(zones, z.Zone)
	}
	return zones
}

// meanPrices returns the prices with each sharded pool at its mean.
func (z *zone) meanPrices() choose.Prices {
	return choose.Prices{Pools: z.prices, Means: z.prices, Caps: z.caps, Tolls: z.tolls}
}

// pricesAt returns the prices that bids in one tier pay.
func (z *zone) pricesAt(tier int) choose.Prices {
	prices := z.meanPrices()
	for pool, tiers := range z.tiers[:len(z.terms.Pools)] {
		if tiers != nil {
			prices.Pools[pool] = tiers[tier]
		}
	}
	return prices
}

// poolLoad is the CPU-milliseconds per second that some units of each plan put on a pool.
func (z *zone) poolLoad(units *[choose.MaxPlans]float64, pool int) (load float64) {
	for p := range z.terms.Plans {
		uses, _ := z.compiled.Uses(p)
		for _, u := range uses {
			switch pool {
			case u.Pool:
				first, _ := z.split(u)
				load += units[p] * u.CostMs * first
			case u.Or:
				_, second := z.split(u)
				load += units[p] * u.CostMs * second
			}
		}
	}
	return load
}

// split returns the parts of a stage that count against its own pool and its other one.
func (z *zone) split(u choose.Use) (first, second float64) {
	own, other := z.prices[u.Pool], z.prices[u.Or]
	switch {
	case u.Or == u.Pool || math.IsInf(other, 1):
		return 1, 0
	case math.IsInf(own, 1):
		return 0, 1
	}
	// The added term keeps the split continuous where both pools are free.
	lead := (other - own) / (tieBand * (own + other + 0.02*z.scale(u.CostMs)))
	part := func(x float64) float64 { return min(max(x, 0), 1) }
	switch {
	case z.limits.Shared&(1<<u.Pool|1<<u.Or) == 0: // See journal/bugs/bug-or-stage-takes-others-share.md.
		return part(0.5 + lead), 1 - part(0.5+lead)
	case lead == 0: // Both are free, and the stage starts on its own pool.
		return max(z.shareNearTie(u.Pool, u.Or), 0.5), 0.5
	}
	return part(z.shareNearTie(u.Pool, u.Or) + lead), part(z.shareNearTie(u.Or, u.Pool) - lead)
}

// shareNearTie is a pool's part of a stage while it is only just cheaper than the stage's other pool.
//
// Dispatchers send all of a stage to the cheaper pool, and do not stop at the service's part of it. What that pool cannot take goes to the
// other, but never from replicas to reserved hosts. So those are filled only by a price that is lower than the replicas'.
func (z *zone) shareNearTie(pool, other int) float64 {
	switch reserved := z.terms.Pools[pool].Reserved; {
	case z.limits.Shared&(1<<pool) != 0:
		return 1
	case reserved == z.terms.Pools[other].Reserved:
		return 0.5
	case reserved:
		return 0
	}
	return 1
}
