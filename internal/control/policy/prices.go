package policy

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A version's cost is all of its CPU-hours at the present prices, so that a price which is set or corrected later leaves no hour free.

// A poolCost is what an account has used of a pool, and the price that its money counts that at.
type poolCost struct {
	pool         string
	hours, price float64
}

func (a *account) charge(on config.Pool, hours float64) {
	i := slices.IndexFunc(a.poolCosts, func(c poolCost) bool { return spelling.Same(c.pool, on.Name) })
	if i < 0 {
		i, a.poolCosts = len(a.poolCosts), append(a.poolCosts, poolCost{pool: on.Name, price: on.CostPerHour})
	}
	a.poolCosts[i].hours += hours
	a.money += hours * a.poolCosts[i].price
}

// addCost adds or takes away another cluster's part, at this account's prices where it has some.
func (a *account) addCost(sign float64, part *pb.PlanCost) {
	a.money += sign * part.GetCost()
	for _, c := range part.GetPoolCosts() {
		a.money -= sign * c.CpuHours * c.CostPerHour
		a.charge(config.Pool{Name: c.Pool, CostPerHour: c.CostPerHour}, sign*c.CpuHours)
	}
}

// reprice leaves a pool that is no longer configured at its last price.
func (p *plan) reprice(pools []config.Pool) {
	for _, on := range pools {
		// Version 0.4 did not save where hours were spent. Those that had no price are taken to be the plan's first pool's.
		if p.poolCosts == nil && p.money == 0 && p.total.used > 0 && p.runsOn(on.Name) && !on.Store {
			p.poolCosts = []poolCost{{pool: on.Name, hours: p.total.used / 3600}}
		}
		for i := range p.poolCosts {
			if c := &p.poolCosts[i]; spelling.Same(c.pool, on.Name) {
				p.money, c.price = max(p.money+c.hours*(on.CostPerHour-c.price), 0), on.CostPerHour
			}
		}
	}
}

func restorePoolCosts(saved []*pb.SavedPoolCost) (costs []poolCost) {
	for _, s := range saved {
		costs = append(costs, poolCost{s.Pool, s.CpuHours, s.CostPerHour})
	}
	return costs
}

func (a *account) savePoolCosts() (saved []*pb.SavedPoolCost) {
	for _, c := range a.poolCosts {
		saved = append(saved, &pb.SavedPoolCost{Pool: c.pool, CpuHours: c.hours, CostPerHour: c.price})
	}
	return saved
}
