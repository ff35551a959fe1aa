package policy

import (
	"math"
	"math/bits"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// market predicts what clients would do at any prices, by running their own
// scoring over the sample of offered requests.
type market struct {
	terms    *pb.Terms
	compiled *choose.Compiled
	bids     []bid
	options  []choose.Option // the bids' storage

	supply *supply // what it was solved for
	prices choose.Prices
	// tiers holds a sharded pool's prices, at evenly spaced quantiles of its
	// traffic. Bid i pays tier i mod shardTiers. It is nil for other pools.
	tiers [choose.MaxPools]*[shardTiers]tier
	// cheapest is the least price of any of a sharded pool's shards.
	cheapest [choose.MaxPools]float64
	// levels are shards' prices by headroom, where the next market starts its search.
	levels [choose.MaxPools][shardLevels]float64

	segments []segmentDemand // in the order of the terms
	// offered is the size per second that could get each plan, by segment.
	offered [][choose.MaxPlans]float64
	// meanGain and meanSize are over all options, and give prices their scale.
	meanGain, meanSize float64
	// In any sum, one request's value and size count up to these, or it could outweigh all the rest.
	mostValue, mostSize float64
}

type bid struct {
	choose.Bid
	rate   float64 // requests per second
	reason choose.Reason
	offer  offer
}

type tier struct {
	shard string
	price float64
}

type segmentDemand struct {
	samples int
	rate    float64
	// eligible is the requests per second that could get each plan.
	eligible [choose.MaxPlans]float64
	// attempted is the share of a plan's winners that attempt it.
	attempted [choose.MaxPlans]float64
	wins      [choose.MaxPlans]float64 // requests per second, at the latest prices
}

// demand is what the sample takes at some prices.
type demand struct {
	units [choose.MaxPlans]float64 // size per second that gates are asked to run
	asked [choose.MaxPlans]float64 // and to book, which is what a shard's price holds down
	gain  [choose.MaxPlans]float64
}

// newMarket weighs the sample under terms, whose prices do not matter. It
// reuses old's memory and starts from its prices; old may be nil.
func newMarket(terms *pb.Terms, t *traffic, old *market) *market {
	m := &market{terms: terms, compiled: choose.Compile(terms)}
	if old != nil {
		m.bids, m.options, m.prices, m.levels = old.bids[:0], old.options, old.prices, old.levels
	}
	plans := len(terms.Plans)
	if len(m.options) < sampleSize*plans {
		m.options = make([]choose.Option, sampleSize*plans)
	}
	m.segments = make([]segmentDemand, len(terms.Segments))
	m.offered = make([][choose.MaxPlans]float64, len(terms.Segments))
	var weight, options float64
	for i := range t.sample {
		weight += t.sample[i].weight
	}
	perWeight := t.rate() / weight
	for i := range t.sample {
		o := &t.sample[i]
		m.bids = append(m.bids, bid{Bid: choose.Bid{Options: m.options[i*plans:][:plans]}, rate: o.weight * perWeight, offer: *o})
		b := &m.bids[i]
		b.reason = m.compiled.Weigh(&o.Input, o.cohort, o.rnd, &b.Bid)
		m.segments[b.Segment].samples++
		m.segments[b.Segment].rate += b.rate
	}
	m.findBounds()
	for i := range m.bids {
		b := &m.bids[i]
		for set := b.Plans; set != 0; set &= set - 1 {
			p := bits.TrailingZeros16(set)
			m.offered[b.Segment][p] += b.rate * m.size(b, p)
			m.segments[b.Segment].eligible[p] += b.rate
			m.meanGain += min(max(b.Options[p].Gain, 0), m.mostValue)
			m.meanSize += m.size(b, p)
			options++
		}
	}
	m.meanGain, m.meanSize = ratio(m.meanGain, options), ratio(m.meanSize, options)
	return m
}

// findBounds sets mostValue and mostSize.
func (m *market) findBounds() {
	values, sizes := make([]float64, 0, len(m.bids)), make([]float64, 0, len(m.bids))
	for i := range m.bids {
		b, best := &m.bids[i], 0.0
		for set := b.Plans; set != 0; set &= set - 1 {
			best = max(best, b.Options[bits.TrailingZeros16(set)].Value)
		}
		if sizes = append(sizes, b.Size); best > 0 {
			values = append(values, best)
		}
	}
	slices.Sort(values)
	slices.Sort(sizes)
	high := func(sorted []float64) float64 { return wildRatio * sorted[(len(sorted)-1)*99/100] }
	if m.mostSize = high(sizes); len(values) > 0 {
		m.mostValue = min(high(values), wildValue*values[(len(values)-1)/2])
	}
}

func (m *market) size(b *bid, plan int) float64 {
	return b.Charged(plan) * min(m.mostSize/b.Size, 1)
}

// sizeMix is that of the requests that could get a plan. m may be nil.
func (m *market) sizeMix(plan int) (mix sizeMix) {
	if m == nil {
		return mix
	}
	for i := range m.bids {
		if b := &m.bids[i]; b.Plans&(1<<plan) != 0 {
			mix[choose.SizeClass(b.Size)] += b.rate
		}
	}
	return mix
}

// pricesOut reports whether no request gets a plan at its stated size, though some would if it cost less. m may be nil.
func (m *market) pricesOut(plan int) (wanted bool) {
	if m == nil {
		return false
	}
	var charges choose.Charges
	prices := m.prices
	prices.Means = prices.Pools
	if m.compiled.Charge(&prices, &charges); math.IsInf(charges[plan], 1) {
		return false
	}
	free := charges
	free[plan] = 0
	for i := range m.bids {
		b := &m.bids[i]
		gets := func(at *choose.Charges) bool {
			bar := m.terms.Segments[b.Segment].Bar
			return m.compiled.Best(&b.Bid, at, bar) == plan || m.compiled.Dark(&b.Bid, at, bar) == plan
		}
		if b.Charged(plan) > b.Size || !gets(&free) {
			continue
		}
		if gets(&charges) {
			return false
		}
		wanted = true
	}
	return wanted
}

// open fixes the share of each plan's winners that will attempt it. The terms'
// holdouts and skips must be final.
func (m *market) open() {
	for s, segment := range m.terms.Segments {
		for p, plan := range m.terms.Plans {
			switch plan.Mode {
			case pb.PlanMode_PLAN_MODE_LIVE:
				m.segments[s].attempted[p] = (1 - segment.Skip) * (1 - segment.Plans[p].Holdout)
			case pb.PlanMode_PLAN_MODE_DARK:
				m.segments[s].attempted[p] = 1 - segment.Skip
			}
		}
	}
}

// attempts is how many requests a second attempt a plan, at the latest prices.
func (m *market) attempts(plan int) (rate float64) {
	for i := range m.segments {
		rate += m.segments[i].wins[plan] * m.segments[i].attempted[plan]
	}
	return rate
}

// pricesAt returns the prices that bids in one tier pay.
func (m *market) pricesAt(tier int) choose.Prices {
	prices := m.prices
	prices.Means = prices.Pools
	for pool, tiers := range m.tiers[:len(m.terms.Pools)] {
		if tiers != nil {
			prices.Pools[pool] = tiers[tier].price
		}
	}
	return prices
}

// demand runs every stride'th bid at the present prices. It also sets each segment's wins.
func (m *market) demand(stride int) (d demand) {
	var charges [shardTiers]choose.Charges
	for tier := range charges {
		prices := m.pricesAt(tier)
		m.compiled.Charge(&prices, &charges[tier])
	}
	for s := range m.segments {
		clear(m.segments[s].wins[:])
	}
	for i := 0; i < len(m.bids); i += stride {
		b := &m.bids[i]
		p := m.compiled.Best(&b.Bid, &charges[i%shardTiers], m.terms.Segments[b.Segment].Bar)
		if p < 0 {
			continue
		}
		segment, rate := &m.segments[b.Segment], b.rate*float64(stride)
		segment.wins[p] += rate
		served := b.Options[p].Served
		load := rate * min(served/fullLoadServed, 1)
		d.asked[p] += load * segment.attempted[p] * m.size(b, p)
		if second, booked := m.compiled.Booked(p, &b.Bid, &charges[i%shardTiers], m.terms.Segments[b.Segment].Bar); booked {
			if load = rate * served; second >= 0 {
				segment.wins[second] += rate - load
				m.add(&d, b, second, (rate-load)*segment.attempted[second])
			}
		}
		m.add(&d, b, p, load*segment.attempted[p])
		if dark := m.compiled.Dark(&b.Bid, &charges[i%shardTiers], m.terms.Segments[b.Segment].Bar); dark >= 0 && dark != p {
			held := rate * m.terms.Segments[b.Segment].Plans[p].Holdout
			segment.wins[dark] += held
			m.add(&d, b, dark, held*segment.attempted[dark])
		}
	}
	return d
}

func (m *market) add(d *demand, b *bid, plan int, rate float64) {
	d.units[plan] += rate * m.size(b, plan)
	d.gain[plan] += rate * min(b.Options[plan].Value, m.mostValue)
}

// poolLoad is the CPU-milliseconds per second that some units of each plan put on a pool.
func (m *market) poolLoad(units *[choose.MaxPlans]float64, pool int) (load float64) {
	for p := range m.terms.Plans {
		uses, _ := m.compiled.Uses(p)
		for _, u := range uses {
			switch pool {
			case u.Pool:
				load += units[p] * u.CostMs * m.firstPoolShare(u)
			case u.Or:
				load += units[p] * u.CostMs * (1 - m.firstPoolShare(u))
			}
		}
	}
	return load
}

// firstPoolShare is the part of a stage that runs on its own pool and not on its other one.
func (m *market) firstPoolShare(u choose.Use) float64 {
	own, other := m.prices.Pools[u.Pool], m.prices.Pools[u.Or]
	switch {
	case u.Or == u.Pool || math.IsInf(other, 1):
		return 1
	case math.IsInf(own, 1):
		return 0
	}
	// The added term keeps the split continuous where both pools are free.
	band := tieBand * (own + other + 0.02*m.scale(u.CostMs))
	return min(max(0.5+(other-own)/band, 0), 1)
}

func (m *market) capLoad(units *[choose.MaxPlans]float64, k int) (load float64) {
	for p := range m.terms.Plans {
		_, draws := m.compiled.Uses(p)
		for _, d := range draws {
			if d.Cap == k {
				load += units[p] * d.PerSize
			}
		}
	}
	return load
}

// scale is the price at which a typical request just affords a given use per unit of size.
func (m *market) scale(perSize float64) float64 {
	return max(ratio(m.meanGain, m.meanSize*perSize), 1e-100)
}
