package market

import (
	"math"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// A constraint is one price, and the load that it has to keep within a target.
// The load never rises with the price.
type constraint struct {
	price  *float64
	load   func() float64
	target float64
	scale  float64 // a price that would deter a typical request
	// grain is the load of one typical offer. No price can give a load that is closer to the target than that, so it is not sought.
	grain float64
}

const noPool = -1

// solve finds dual prices: each is zero, or just high enough for its resource. The fixed pool keeps its price.
// It clears one resource at a time, starting from the last market's prices.
// That can converge slowly where two resources limit the same plan, so the last
// sweeps only raise, which leaves every load within its target. Those come early
// if the work passes its budget, and the next market then goes on from there.
func (m *Market) solve(fixed int) {
	m.contested = m.findContested()
	moves := func(pool int) bool { return pool != fixed && m.ample&(1<<pool) == 0 }
	var constraints []constraint
	for _, z := range m.zones {
		for i, target := range z.Pools {
			if moves(i) && !closeIfEmpty(&z.prices[i], target) && !m.terms.Pools[i].Sharded {
				constraints = append(constraints, z.poolConstraint(i, target, z.own))
			}
		}
	}
	constraints = append(constraints, m.fleetConstraints()...)
	var groups []*group
	if m.limits.Fair {
		groups = m.findGroups()
	}
	if len(groups) == 1 {
		groups[0].boost = 0
		groups[0].apply()
		groups = nil
	}
	fair := m.fairConstraints(groups)
	const raisingSweeps = 2
	sweeps, budget := maxSweeps, m.work+workPerOffer*len(m.bids)
	for sweep, moved := 0, true; moved && sweep < sweeps+raisingSweeps; sweep++ {
		if m.work > budget {
			sweeps = min(sweeps, sweep)
		}
		raiseOnly := sweep >= sweeps
		moved = false
		for i := 0; i < len(fair) && !raiseOnly; i++ {
			moved = fair[i].clear(m.within, false) || moved
			groups[i].apply()
		}
		for _, z := range m.zones {
			for i, shards := range z.Shards {
				if moves(i) && len(shards) > 0 && z.Pools[i] > 0 {
					before := z.prices[i]
					moved = z.clearShards(i, z.Pools[i], shards, raiseOnly) || moved
					forwarded, fanned := z.clearForwarded(i, z.Pools[i], before), z.clearFanOut(i, z.Pools[i], shards, before)
					moved = moved || forwarded || fanned
				}
			}
		}
		for _, c := range constraints {
			moved = c.clear(m.within, raiseOnly) || moved
		}
	}
}

// fleetConstraints returns those of the Limits.
func (m *Market) fleetConstraints() (constraints []constraint) {
	for k, target := range m.limits.Caps {
		if !closeIfEmpty(&m.caps[k], target) {
			load := func() float64 { return m.capLoad(only(m.contested.caps[k].pay, m.demand().units), k) }
			constraints = append(constraints, constraint{&m.caps[k], load, target, m.scale(m.capLoad(&oneOfEach, k)), 0})
		}
	}
	for i, most := range m.limits.Attempts {
		if math.IsInf(most, 1) && m.contested.yielding&(1<<i) == 0 {
			m.tolls[i] = 0
			continue
		}
		load := func() float64 { return max(m.boundAttempts(i)/most, m.crowding(i)) }
		constraints = append(constraints, constraint{&m.tolls[i], load, 1, m.scale(1), m.rate() / float64(len(m.bids)) / most})
	}
	for i, most := range m.limits.Coverage {
		if segment, r := m.terms.Segments[i], m.contested.segments[i]; m.hasBar(i) {
			if r.yield != 0 {
				most *= 1 - darkBudget
			}
			load := func() float64 { return m.mostCoverage(r.pay, i) }
			constraints = append(constraints, constraint{&segment.Bar, load, most, m.scale(ratio(1, m.meanSize)), ratio(1, float64(m.segments[i].samples))})
		}
	}
	return constraints
}

func (m *Market) hasBar(segment int) bool {
	return m.limits.Coverage[segment] < 1 && m.terms.Segments[segment].Skip == 0
}

// mostCoverage is the share of a segment's requests that attempt some plans, if all of them come to the cheapest
// shard of the cheapest zone. Offers name neither, and a country or a tenant may well live on one.
func (m *Market) mostCoverage(plans uint16, segment int) (most float64) {
	for _, z := range m.zones {
		if z.bySegment[segment] == nil {
			z.bySegment[segment] = m.newTally(m.bidsOf(segment), 1)
		}
		all := *z
		for pool, tiers := range z.tiers {
			if tiers != nil {
				all.prices[pool], all.tiers[pool] = z.cheapest[pool], nil
			}
		}
		var coverage float64
		for _, attempts := range only(plans, all.demandOf(z.bySegment[segment], 1).attempts) {
			coverage += attempts
		}
		most = max(most, coverage)
	}
	return most
}

func (m *Market) bidsOf(segment int) []*bid {
	if m.segments[segment].bids == nil && m.segments[segment].samples > 0 {
		for i := range m.bids {
			own := &m.segments[m.bids[i].Segment].bids
			*own = append(*own, &m.bids[i])
		}
	}
	return m.segments[segment].bids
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

func (z *zone) poolConstraint(pool int, target float64, over *tally) constraint {
	load := func() float64 { d := z.demandIn(over); return z.loadOf(z.contested.pools[pool].pay, &d, pool) }
	grain := ratio(z.Rate, float64(len(over.bids))) * z.meanSize * z.leastCosts[pool]
	return constraint{&z.prices[pool], load, target, z.scale(max(z.poolLoad(&oneOfEach, pool), 1e-3)), grain}
}

// loadOf is the load of some plans that a pool's price holds down.
func (z *zone) loadOf(plans uint16, d *demand, pool int) float64 {
	units := d.units
	if on := z.terms.Pools[pool]; on.Sharded || on.SlowReadUs != 0 {
		units = d.asked
	}
	for p, overrun := range z.limits.Overruns {
		units[p] *= 1 + overrun
	}
	return z.poolLoad(only(plans, units), pool)
}

// clear moves the price until the load is near its target, or the price is zero.
// It reports whether the price moved by much.
func (c constraint) clear(within float64, raiseOnly bool) (moved bool) {
	start, under := *c.price, max(within, min(c.grain/c.target, mostGrain))
	// excess sets a price. It is 0 if that will do, and otherwise has the sign of the move needed.
	excess := func(price float64) float64 {
		*c.price = price
		if e := c.load()/c.target - 1; e > within || e < -under && price > 0 {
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

// pricesAfterLoss returns a pool's price at each fraction of its supply, with other prices as they are.
func (z *zone) pricesAfterLoss(pool int) []float64 {
	price := z.prices[pool]
	if z.coarse == nil {
		z.coarse = z.newTally(z.own.bids, lossCurveStride)
	}
	curve := make([]float64, lossCurvePoints)
	for i := lossCurvePoints - 1; i >= 0; i-- {
		z.poolConstraint(pool, z.Pools[pool]*max(float64(i), 0.25)/lossCurvePoints, z.coarse).clear(curveTolerance, true)
		curve[i] = z.prices[pool]
	}
	z.prices[pool] = price
	return curve
}
