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
	// own is its part of the sample, in which a bid stands for perShare times its share in requests a second.
	own      []*bid
	perShare float64
	// wins is the requests a second that win each plan at the latest prices, by segment.
	wins [][choose.MaxPlans]float64

	// tiers holds a sharded pool's prices, at evenly spaced quantiles of its
	// traffic. Bid i pays tier i mod shardTiers. It is nil for other pools.
	tiers [choose.MaxPools]*[shardTiers]tier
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

type tier struct {
	shard string
	price float64
}

// demand is what a sample takes at some prices, per second and by plan.
type demand struct {
	units          [choose.MaxPlans]float64 // the size that gates are asked to run
	asked          [choose.MaxPlans]float64 // and to book, which is what a shard's price holds down
	gain, attempts [choose.MaxPlans]float64
	standby        [choose.MaxPlans]float64 // the further attempts that there would be if every booking failed
}

// enter replaces the zones, which keep their quotes.
func (m *Market) enter(zones []Zone) {
	old, parts := m.zones, max(min(len(zones), sampleParts, len(m.bids)/leastPart), 1)
	m.zones = nil
	for n, supply := range zones {
		z := &zone{Market: m, Zone: supply, wins: make([][choose.MaxPlans]float64, len(m.segments))}
		z.Pools, z.Shards = slices.Clone(z.Pools), slices.Clone(z.Shards)
		for i, shards := range z.Shards {
			z.Shards[i] = slices.Clone(shards)
		}
		if i := slices.IndexFunc(old, func(o *zone) bool { return o.Name == z.Name }); len(old) > 0 {
			z.quotes = old[max(i, 0)].quotes
		}
		var share float64
		for i := n % parts; i < len(m.bids); i += parts {
			z.own, share = append(z.own, &m.bids[i]), share+m.bids[i].share
		}
		z.perShare, m.zones = ratio(z.Rate, share), append(m.zones, z)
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
			prices.Pools[pool] = tiers[tier].price
		}
	}
	return prices
}

// charges returns what each tier pays.
func (z *zone) charges() (charges [shardTiers]choose.Charges) {
	for tier := range charges {
		prices := z.pricesAt(tier)
		z.compiled.Charge(&prices, &charges[tier])
	}
	return charges
}

// demand runs every stride'th bid at the present prices. It also sets wins.
func (z *zone) demand(stride int) (d demand) {
	charges := z.charges()
	clear(z.wins)
	for i := 0; i < len(z.own); i += stride {
		b := z.own[i]
		charged, terms := &charges[i%shardTiers], z.terms.Segments[b.Segment]
		p := z.compiled.Best(&b.Bid, charged, terms.Bar)
		if p < 0 {
			continue
		}
		wins, attempted, rate := &z.wins[b.Segment], &z.segments[b.Segment].attempted, b.share*z.perShare*float64(stride)
		wins[p] += rate
		served := b.Options[p].Served
		load := rate * min(served/fullLoadServed, 1)
		d.asked[p] += load * attempted[p] * z.size(b, p)
		if second, booked := z.compiled.Booked(p, &b.Bid, charged, terms.Bar); booked {
			if load = rate * served; second >= 0 {
				wins[second] += rate - load
				d.standby[second] += load * attempted[second]
				z.add(&d, b, second, (rate-load)*attempted[second])
			}
		}
		z.add(&d, b, p, load*attempted[p])
		if dark := z.compiled.Dark(&b.Bid, charged, terms.Bar); dark >= 0 && dark != p {
			held := rate * terms.Plans[p].Holdout
			wins[dark] += held
			z.add(&d, b, dark, held*attempted[dark])
		}
	}
	for s := range z.wins {
		for p := range z.terms.Plans {
			d.attempts[p] += z.wins[s][p] * z.segments[s].attempted[p]
		}
	}
	return d
}

func (m *Market) add(d *demand, b *bid, plan int, rate float64) {
	d.units[plan] += rate * m.size(b, plan)
	d.gain[plan] += rate * min(b.Options[plan].Value, m.mostValue)
}

// poolLoad is the CPU-milliseconds per second that some units of each plan put on a pool.
func (z *zone) poolLoad(units *[choose.MaxPlans]float64, pool int) (load float64) {
	for p := range z.terms.Plans {
		uses, _ := z.compiled.Uses(p)
		for _, u := range uses {
			switch pool {
			case u.Pool:
				load += units[p] * u.CostMs * z.firstPoolShare(u)
			case u.Or:
				load += units[p] * u.CostMs * (1 - z.firstPoolShare(u))
			}
		}
	}
	return load
}

// firstPoolShare is the part of a stage that runs on its own pool and not on its other one.
func (z *zone) firstPoolShare(u choose.Use) float64 {
	own, other := z.prices[u.Pool], z.prices[u.Or]
	switch {
	case u.Or == u.Pool || math.IsInf(other, 1):
		return 1
	case math.IsInf(own, 1):
		return 0
	}
	// The added term keeps the split continuous where both pools are free.
	band := tieBand * (own + other + 0.02*z.scale(u.CostMs))
	return min(max(0.5+(other-own)/band, 0), 1)
}
