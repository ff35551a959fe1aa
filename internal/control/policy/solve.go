package policy

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// supply is what there is to sell, in the order of the terms.
type supply struct {
	pools  []float64       // CPU-milliseconds per second
	shards [][]shardSupply // by pool
	caps   []float64       // per second
	// attempts is the most of each plan in a second, and may be infinite.
	attempts []float64
	// coverage is the most of each segment's requests that may attempt a plan.
	coverage []float64
}

type shardSupply struct {
	name string
	// traffic is the shard's share of requests, and capacity its share of the pool's supply.
	traffic, capacity float64
	price             float64
}

// A constraint is one price, and the load that it has to keep within a target.
// The load never rises with the price.
type constraint struct {
	price  *float64
	load   func() float64
	target float64
	scale  float64 // a price that would deter a typical request
}

// solve finds dual prices: each is zero, or just high enough for its resource.
// It clears one resource at a time, starting from the last market's prices.
// That can converge slowly where two resources limit the same plan, so the last
// sweeps only raise, which leaves every load within its target.
func (m *market) solve(s *supply) {
	var constraints []constraint
	for i, target := range s.pools {
		if closeIfEmpty(&m.prices.Pools[i], target) || m.terms.Pools[i].Sharded {
			continue
		}
		constraints = append(constraints, m.poolConstraint(i, target, 1))
	}
	for k, target := range s.caps {
		if !closeIfEmpty(&m.prices.Caps[k], target) {
			load := func() float64 { d := m.demand(1); return m.capLoad(&d.units, k) }
			constraints = append(constraints, constraint{&m.prices.Caps[k], load, target, m.scale(m.capLoad(&oneOfEach, k))})
		}
	}
	for i, most := range s.attempts {
		if math.IsInf(most, 1) {
			m.prices.Tolls[i] = 0
			continue
		}
		load := func() float64 { m.demand(1); return m.attempts(i) }
		constraints = append(constraints, constraint{&m.prices.Tolls[i], load, most, m.scale(1)})
	}
	for i, most := range s.coverage {
		if segment := m.terms.Segments[i]; most < 1 && segment.Skip == 0 {
			load := func() float64 { return m.mostAttempts(i) }
			constraints = append(constraints, constraint{&segment.Bar, load, most * m.segments[i].rate, m.scale(ratio(1, m.meanSize))})
		}
	}
	const raisingSweeps = 2
	for sweep, moved := 0, true; moved && sweep < maxSweeps+raisingSweeps; sweep++ {
		raiseOnly := sweep >= maxSweeps
		moved = false
		for i, shards := range s.shards {
			if len(shards) > 0 && s.pools[i] > 0 {
				before := m.prices.Pools[i]
				moved = m.clearShards(i, s.pools[i], shards, raiseOnly) || moved
				forwarded, fanned := m.clearForwarded(i, s.pools[i], before), m.clearFanOut(i, s.pools[i], shards, before)
				moved = moved || forwarded || fanned
			}
		}
		for _, c := range constraints {
			moved = c.clear(tolerance, raiseOnly) || moved
		}
	}
}

var oneOfEach = func() (units [choose.MaxPlans]float64) {
	for i := range units {
		units[i] = 1
	}
	return units
}()

// closeIfEmpty makes the price of a resource with no supply infinite, and any other finite.
func closeIfEmpty(price *float64, supply float64) (closed bool) {
	if !(supply > 0) {
		*price = math.Inf(1)
		return true
	}
	if math.IsInf(*price, 1) {
		*price = 0
	}
	return false
}

func (m *market) poolConstraint(pool int, target float64, stride int) constraint {
	load := func() float64 {
		d := m.demand(stride)
		if on := m.terms.Pools[pool]; on.Sharded || on.SlowReadUs != 0 {
			return m.poolLoad(&d.asked, pool)
		}
		return m.poolLoad(&d.units, pool)
	}
	return constraint{&m.prices.Pools[pool], load, target, m.scale(max(m.poolLoad(&oneOfEach, pool), 1e-3))}
}

// mostAttempts is a segment's attempts per second if all its requests go to the cheapest shard.
// Offers name no shard, and a country or a tenant may well live on one.
func (m *market) mostAttempts(segment int) (rate float64) {
	prices, tiers := m.prices, m.tiers
	for pool := range tiers {
		if tiers[pool] != nil {
			m.prices.Pools[pool], m.tiers[pool] = m.cheapest[pool], nil
		}
	}
	m.demand(1)
	m.prices.Pools, m.tiers = prices.Pools, tiers
	s := &m.segments[segment]
	for p, wins := range s.wins {
		rate += wins * s.attempted[p]
	}
	return rate
}

// clear moves the price until the load is near its target, or the price is zero.
// It reports whether the price moved by much.
func (c constraint) clear(within float64, raiseOnly bool) (moved bool) {
	start := *c.price
	// excess sets a price. It is 0 if that will do, and otherwise has the sign of the move needed.
	excess := func(price float64) float64 {
		*c.price = price
		if e := c.load()/c.target - 1; e > within || e < -within && price > 0 {
			return e
		}
		return 0
	}
	e := excess(start)
	if e == 0 || e < 0 && raiseOnly {
		return false
	}
	// Stride outwards, faster and faster, to a price on the other side.
	const maxTrials = 40
	floor := c.scale * 1e-4
	low, high, stride := 0.0, math.Inf(1), 1+min(math.Abs(e)/2, 1)
	for range maxTrials {
		if e > 0 {
			low = *c.price
		} else {
			high = *c.price
		}
		if high <= max(low*1.001, floor) && (low > 0 || e > 0) {
			break
		}
		var next float64
		switch {
		case math.IsInf(high, 1):
			next = max(low*stride, 100*floor)
		case low == 0 && e > 0:
			next = high / 8
		case low == 0:
			if next = high / stride; next < floor {
				next = 0
			}
		default:
			next = math.Sqrt(low * high)
		}
		stride = min(stride*stride, 1e3)
		if e = excess(next); e == 0 {
			high = next
			break
		}
	}
	if !math.IsInf(high, 1) {
		*c.price = high
	}
	return math.Abs(*c.price-start) > 0.005*start+floor
}

// clearShards prices every shard of a pool. A sample is too small to split by
// shard, so each shard is taken to have the whole sample's demand curve, scaled
// by its share of traffic. Its price then depends only on its headroom: the
// supply that the pool would have if all shards were like it.
func (m *market) clearShards(pool int, supply float64, shards []shardSupply, raiseOnly bool) (moved bool) {
	headroom := func(s shardSupply) float64 { return max(supply*s.capacity/s.traffic, 1e-9) }
	slices.SortStableFunc(shards, func(a, b shardSupply) int { return cmp.Compare(headroom(a), headroom(b)) })
	levels := headroomLevels(shards, headroom)

	m.tiers[pool] = nil
	prices := m.levels[pool][:len(levels)]
	for i, level := range levels {
		if i > 0 && prices[i-1] == 0 {
			prices[i] = 0
			continue
		}
		m.prices.Pools[pool] = prices[i]
		moved = m.poolConstraint(pool, level, 1).clear(tolerance, raiseOnly) || moved
		prices[i] = m.prices.Pools[pool]
	}

	tiers, filled, traffic, mean := new([shardTiers]tier), 0, 0.0, 0.0
	for i := range shards {
		s := &shards[i]
		above, exact := slices.BinarySearch(levels, headroom(*s))
		if s.price = prices[above]; !exact {
			along := math.Log(headroom(*s)/levels[above-1]) / math.Log(levels[above]/levels[above-1])
			s.price = prices[above-1] + (prices[above]-prices[above-1])*along
		}
		mean += s.price * s.traffic
		for traffic += s.traffic; filled < shardTiers && float64(filled)+0.5 <= traffic*shardTiers; filled++ {
			tiers[filled] = tier{s.name, s.price}
		}
	}
	// What is left of the traffic is for shards that have no gate.
	for ; filled < shardTiers; filled++ {
		tiers[filled].price = math.Inf(1)
	}
	m.tiers[pool], m.prices.Pools[pool], m.cheapest[pool] = tiers, mean/traffic, slices.Min(prices)
	return moved
}

// headroomLevels picks ascending levels that span the shards, which are sorted:
// the extremes, and then whichever shard is furthest from any level so far.
func headroomLevels(shards []shardSupply, headroom func(shardSupply) float64) []float64 {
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

// curve returns a pool's price at each fraction of its supply, with other prices as they are.
func (m *market) curve(pool int, supply float64) []float64 {
	price := m.prices.Pools[pool]
	curve := make([]float64, curvePoints)
	for i := curvePoints - 1; i >= 0; i-- {
		m.poolConstraint(pool, supply*max(float64(i), 0.25)/curvePoints, curveStride).clear(3*tolerance, true)
		curve[i] = m.prices.Pools[pool]
	}
	m.prices.Pools[pool] = price
	return curve
}
