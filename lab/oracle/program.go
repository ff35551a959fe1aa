package oracle

import (
	"math"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// The limits that all shards share.
const (
	servingRow = iota
	replicaRow
	capRow
	numShared
)

const (
	// tolerance is the relative gap between the bounds at which solving stops.
	tolerance = 1e-4
	// maxRounds is far more than a program needs. The upper bound holds anyway.
	maxRounds = 2000
)

// way is what one way of running a plan uses for a request of size 1.
type way struct {
	shared [numShared]float64
	shard  float64
}

type menu [scenario.NumPlans][]way

// item is one request. A plan that is ruled out has the value 0.
type item struct {
	size          float64
	values        [scenario.NumPlans]float64
	request, menu int
}

type shard struct {
	spare float64
	items []item
}

// program is the linear program of one second:
//
//	maximize   the sum of share x value, over requests and ways
//	subject to each request's shares adding up to at most 1,
//	           each shard's spare CPU, and the shared limits.
type program struct {
	shared [numShared]float64
	shards []shard
	menus  []menu
}

// offer is an allocation of one shard: each of its requests takes the plan that
// gains most at some prices.
type offer struct {
	shard  int
	prices way
	value  float64
	uses   way
}

// solve uses Dantzig-Wolfe decomposition. Any prices give an upper bound: what
// the limits are worth at those prices, plus each request's best gain. They also
// give an offer for each shard. A small master program mixes the offers so far
// into the best feasible allocation, which is a lower bound, and its duals are the
// next prices. A round is one pass over the requests.
//
// The master's rows are the shared limits, then each shard's CPU, then one a shard
// that keeps its mix at most 1. Every row is scaled to a limit of 1.
func (p *program) solve(into *Solution) {
	limits := append([]float64(nil), p.shared[:]...)
	for _, s := range p.shards {
		limits = append(limits, s.spare)
	}
	master := newSimplex(len(limits) + len(p.shards))
	var offers []offer
	upper, lower := math.Inf(1), 0.0
	prices := make([]float64, len(limits))
	for range maxRounds {
		bound := 0.0
		for row, limit := range limits {
			bound += prices[row] * limit
		}
		for s := range p.shards {
			o := p.allocate(s, way{[numShared]float64(prices), prices[numShared+s]}, nil)
			bound += o.value - o.uses.cost(o.prices)
			offers = append(offers, o)
			master.add(o.value, p.column(o))
		}
		if upper, lower = min(upper, bound), master.optimize(); upper-lower <= tolerance*upper {
			break
		}
		for row, limit := range limits {
			if limit > 0 {
				prices[row] = max(0, master.duals[row]) / limit
			}
		}
	}
	into.Value, into.Attained = upper, lower
	for column, weight := range master.solution() {
		o := offers[column]
		p.allocate(o.shard, o.prices, func(request int, plan scenario.Plan) { into.Shares[request][plan] += float32(weight) })
		into.Resources[ServingPool].Extra += weight * o.uses.shared[servingRow]
		into.Resources[ReplicaPool].Extra += weight * o.uses.shared[replicaRow]
		into.Resources[FirstShard+o.shard].Extra += weight * o.uses.shard
	}
}

func (w way) cost(prices way) float64 {
	cost := w.shard * prices.shard
	for row, use := range w.shared {
		cost += use * prices.shared[row]
	}
	return cost
}

// column is an offer's scaled entries in the master's rows.
func (p *program) column(o offer) []entry {
	column := []entry{{numShared + len(p.shards) + o.shard, 1}}
	for row, use := range o.uses.shared {
		if use > 0 {
			column = append(column, entry{row, use / p.shared[row]})
		}
	}
	if o.uses.shard > 0 {
		column = append(column, entry{numShared + o.shard, o.uses.shard / p.shards[o.shard].spare})
	}
	return column
}

// allocate makes a shard's offer, and tells chosen, if not nil, each choice.
func (p *program) allocate(s int, prices way, chosen func(request int, plan scenario.Plan)) offer {
	type choice struct {
		way         way
		cost, sizes float64
	}
	choices := make([][scenario.NumPlans]choice, len(p.menus))
	for m := range p.menus {
		for _, plan := range scenario.ExtraPlans {
			c := choice{cost: math.Inf(1)}
			for _, w := range p.menus[m][plan] {
				if cost := w.cost(prices); cost < c.cost && p.possible(w, s) {
					c = choice{way: w, cost: cost}
				}
			}
			choices[m][plan] = c
		}
	}
	o := offer{shard: s, prices: prices}
	for i := range p.shards[s].items {
		it := &p.shards[s].items[i]
		c := &choices[it.menu]
		best, most := scenario.Baseline, 0.0
		for plan := scenario.Heavy; plan < scenario.NumPlans; plan++ {
			if gain := it.values[plan] - it.size*c[plan].cost; gain > most {
				best, most = plan, gain
			}
		}
		o.value += it.values[best]
		c[best].sizes += it.size
		if chosen != nil && best != scenario.Baseline {
			chosen(it.request, best)
		}
	}
	for m := range choices {
		for _, c := range choices[m] {
			o.uses.shard += c.sizes * c.way.shard
			for row, use := range c.way.shared {
				o.uses.shared[row] += c.sizes * use
			}
		}
	}
	return o
}

// possible rules out a way that needs a resource with nothing to spare.
func (p *program) possible(w way, s int) bool {
	for row, use := range w.shared {
		if use > 0 && p.shared[row] <= 0 {
			return false
		}
	}
	return w.shard == 0 || p.shards[s].spare > 0
}
