package oracle

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// Regrets says, for each request, how much less the plan that it got is worth than its best one, when each
// plan pays the prices for its cheapest way. Solution.Value is exactly what all limits are worth at those
// prices plus each request's best gain, so regrets and unused limits account for all that was not delivered.
func (s *Solution) Regrets(requests []Request, got []scenario.Plan) []float64 {
	p, regrets := s.program, make([]float64, len(requests))
	for i := range requests {
		regrets[i] = -requests[i].Values[got[i]]
	}
	for b := range p.blocks {
		block, choices := &p.blocks[b], make([][]choice, len(p.menus))
		var prices amounts
		for need, row := range block.rows {
			prices[need] = s.prices[row]
		}
		for m, menu := range p.menus {
			choices[m] = p.choices(block, menu, &prices)
		}
		for _, it := range block.items {
			best, paid := 0.0, math.Inf(1)
			for _, c := range choices[it.menu] {
				cost := it.size*c.costPerSize + c.fixedCost
				if best = max(best, it.values[c.plan]-cost); c.plan == got[it.request] {
					paid = min(paid, cost)
				}
			}
			if regrets[it.request] += best; !math.IsInf(paid, 1) {
				regrets[it.request] += paid
			}
		}
	}
	return regrets
}

// Rates gives the work that each host can do in a second, at each of some times that lie close together.
func (o *Oracle) Rates(times []time.Duration, each func(at int, byHost []float64)) {
	f, near := o.fleet, o.near(slices.Min(times), slices.Max(times)+1)
	for at, t := range times {
		down, rates := o.down(near, t), near.Unpaused(len(f.Hosts), t)
		for i := range rates {
			if rates[i] *= near.Speed(&f.Hosts[i], t) * float64(f.Shape.HostCores) * (1 - near.Stolen(i, t)); down[i] {
				rates[i] = 0
			}
		}
		each(at, rates)
	}
}
