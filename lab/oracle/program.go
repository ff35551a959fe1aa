package oracle

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/lab/scenario"
)

// What a plan needs.
const (
	servingCPU = iota
	replicaCPU
	deepCap
	featureCPU
	numNeeds
)

const (
	// tolerance is the relative gap between the bounds at which solving stops.
	tolerance = 1e-4
	// maxRounds is far more than a program needs. The upper bound holds anyway.
	maxRounds = 2000
)

// amounts has a use or a price for each need.
type amounts [numNeeds]float64

func (a *amounts) cost(prices *amounts) (cost float64) {
	for need, use := range a {
		cost += use * prices[need]
	}
	return cost
}

// way is one way to run a plan.
type way struct {
	plan scenario.Plan
	// perSize is what a request of size 1 uses, and fixed what any request uses on top.
	perSize, fixed amounts
}

// item is one request. A plan that is ruled out has the value 0.
type item struct {
	size          float64
	values        [scenario.NumPlans]float64
	request, menu int
}

// block is the requests that draw on the same limits.
type block struct {
	// rows says which of the program's limits meets each need.
	rows  [numNeeds]int
	items []item
}

// program is the linear program of one second:
//
//	maximize   the sum of share x value, over requests and ways
//	subject to each request's shares adding up to at most 1, and the limits.
type program struct {
	limits []float64
	blocks []block
	menus  [][]way
}

// offer is an allocation of one block: each of its requests takes the plan that
// gains most at some prices.
type offer struct {
	block  int
	prices amounts
	value  float64
	uses   amounts
}

// solve fills in the solution's values and shares, and returns how much of each limit they use.
//
// It uses Dantzig-Wolfe decomposition. Any prices give an upper bound: what
// the limits are worth at those prices, plus each request's best gain. They also
// give an offer for each block. A small master program mixes the offers so far
// into the best feasible allocation, which is a lower bound, and its duals are the
// next prices. A round is one pass over the requests.
//
// The master's rows are the limits, and then one for each block that keeps its
// mix at most 1. Every row is scaled to a limit of 1.
func (p *program) solve(into *Solution) (used []float64) {
	master := newSimplex(len(p.limits) + len(p.blocks))
	var offers []offer
	upper, lower := math.Inf(1), 0.0
	prices := make([]float64, len(p.limits))
	for range maxRounds {
		bound := 0.0
		for row, limit := range p.limits {
			bound += prices[row] * limit
		}
		for b := range p.blocks {
			var own amounts
			for need, row := range p.blocks[b].rows {
				own[need] = prices[row]
			}
			o := p.allocate(b, own, nil)
			bound += o.value - o.uses.cost(&o.prices)
			offers = append(offers, o)
			master.add(o.value, p.column(&o))
		}
		if bound < upper {
			into.prices = slices.Clone(prices)
		}
		if upper, lower = min(upper, bound), master.optimize(); upper-lower <= tolerance*upper {
			break
		}
		for row, limit := range p.limits {
			if limit > 0 {
				prices[row] = max(0, master.duals[row]) / limit
			}
		}
	}
	into.Value, into.Attained = upper, lower
	used = make([]float64, len(p.limits))
	for column, weight := range master.solution() {
		o := offers[column]
		p.allocate(o.block, o.prices, func(request int, plan scenario.Plan) { into.Shares[request][plan] += float32(weight) })
		for need, row := range p.blocks[o.block].rows {
			used[row] += weight * o.uses[need]
		}
	}
	return used
}

// column is an offer's scaled entries in the master's rows.
func (p *program) column(o *offer) []entry {
	column := []entry{{len(p.limits) + o.block, 1}}
	for need, row := range p.blocks[o.block].rows {
		if o.uses[need] > 0 {
			column = append(column, entry{row, o.uses[need] / p.limits[row]})
		}
	}
	return column
}

// choice is a way at some prices, and the requests that have taken it.
type choice struct {
	*way
	costPerSize, fixedCost float64
	sizes, count           float64
}

// choices prices a menu for a block. It leaves out a way that needs a limit with nothing
// to spare, and one that is no cheaper than an earlier way of its plan.
func (p *program) choices(b *block, menu []way, prices *amounts) (choices []choice) {
	for i := range menu {
		c := choice{way: &menu[i], costPerSize: menu[i].perSize.cost(prices), fixedCost: menu[i].fixed.cost(prices)}
		useful := !slices.ContainsFunc(choices, func(d choice) bool {
			return d.plan == c.plan && d.costPerSize <= c.costPerSize && d.fixedCost <= c.fixedCost
		})
		for need, row := range b.rows {
			useful = useful && (c.perSize[need] == 0 || p.limits[row] > 0)
		}
		if useful {
			choices = append(choices, c)
		}
	}
	return choices
}

// allocate makes a block's offer, and tells chosen, if not nil, each choice.
func (p *program) allocate(b int, prices amounts, chosen func(request int, plan scenario.Plan)) offer {
	block, choices := &p.blocks[b], make([][]choice, len(p.menus))
	for m, menu := range p.menus {
		choices[m] = p.choices(block, menu, &prices)
	}
	o := offer{block: b, prices: prices}
	for i := range block.items {
		it := &block.items[i]
		var best *choice
		most, menu := 0.0, choices[it.menu]
		for j := range menu {
			c := &menu[j]
			if gain := it.values[c.plan] - it.size*c.costPerSize - c.fixedCost; gain > most {
				best, most = c, gain
			}
		}
		if best == nil {
			continue
		}
		o.value += it.values[best.plan]
		best.sizes, best.count = best.sizes+it.size, best.count+1
		if chosen != nil {
			chosen(it.request, best.plan)
		}
	}
	for _, menu := range choices {
		for _, c := range menu {
			for need := range o.uses {
				o.uses[need] += c.sizes*c.perSize[need] + c.count*c.fixed[need]
			}
		}
	}
	return o
}
