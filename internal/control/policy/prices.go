package policy

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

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
	p.placeImportedHours(pools)
	p.placeOldHours(p.Stages, pools)
	for _, on := range pools {
		for i := range p.poolCosts {
			if c := &p.poolCosts[i]; spelling.Same(c.pool, on.Name) {
				p.money, c.price = max(p.money+c.hours*(on.CostPerHour-c.price), 0), on.CostPerHour
			}
		}
	}
}

// placeImportedHours places each cluster's old hours in its own part, so that none are passed on as this cluster's.
func (p *plan) placeImportedHours(pools []config.Pool) {
	p.imported = slices.Clone(p.imported)
	for i, part := range p.imported {
		alone := account{total: spending{used: part.CpuSeconds}, money: part.Cost, poolCosts: restorePoolCosts(part.PoolCosts)}
		alone.placeOldHours(p.Stages, pools)
		placed := Shallow(part)
		placed.Cost, placed.PoolCosts = alone.money, alone.savePoolCosts()
		if !proto.Equal(placed, part) {
			p.exchange(part, placed)
			p.imported[i] = placed
		}
	}
}

// placeOldHours gives pools the hours that version 0.4 counted, which did not save where they were spent.
// They are split as the stages' costs are. That is a guess if there are several pools, so a cost that they had then stands until a price changes.
func (a *account) placeOldHours(stages []config.Stage, pools []config.Pool) {
	hours, money := a.total.used/3600, a.money
	for _, c := range a.poolCosts {
		hours, money = hours-c.hours, money-c.hours*c.price
	}
	const rounding = 1e-9
	var all time.Duration
	costs := make([]time.Duration, len(pools))
	for i, on := range pools {
		for _, s := range stages {
			if s.Pool == on.Name && !on.Store {
				costs[i], all = costs[i]+s.Cost, all+s.Cost
			}
		}
	}
	if hours <= rounding*a.total.used || all == 0 {
		return
	}
	had := a.money
	a.money -= money
	for i, on := range pools {
		if costs[i] > 0 {
			a.charge(on, hours*float64(costs[i])/float64(all))
		}
	}
	if exact := slices.Contains(costs, all) && !slices.ContainsFunc(stages, func(s config.Stage) bool { return s.Or != "" }); !exact && money > rounding*had {
		a.money = had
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
