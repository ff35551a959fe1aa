package policy

import (
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Costs splits each of a saved state's accounts by the cluster that spent it. The origin own stands for the one that saved it.
func Costs(saved *pb.PolicyState, own uint64) (costs []*pb.PlanCost) {
	for _, service := range saved.GetServices() {
		costs = append(costs, Costs(service.State, own)...)
	}
	for _, a := range restoreAccounts(saved.GetPlans()) {
		costs = append(costs, a.parts(own)...)
	}
	return costs
}

func (a *account) parts(own uint64) []*pb.PlanCost {
	rest := *a
	rest.poolCosts = slices.Clone(a.poolCosts)
	for _, part := range a.imported {
		rest.exchange(part, nil)
	}
	return append(slices.Clip(a.imported), &pb.PlanCost{
		Origin: own, Name: a.name, Version: a.version,
		CpuSeconds: rest.total.used, DeliveredSeconds: rest.total.delivered, Cost: rest.money, PoolCosts: rest.savePoolCosts(), EnhancedReplies: rest.enhancedReplies(),
	})
}

// exchange takes one part out of the totals and puts another in. Either may be nil.
func (a *account) exchange(out, in *pb.PlanCost) {
	a.total.used += in.GetCpuSeconds() - out.GetCpuSeconds()
	a.total.delivered += in.GetDeliveredSeconds() - out.GetDeliveredSeconds()
	a.addCost(1, in)
	a.addCost(-1, out)
	a.replies += in.GetEnhancedReplies() - out.GetEnhancedReplies()
}

// InheritCosts adds another cluster's [Costs] to those of this one, whose origin is own.
// A cluster's costs only grow, so only the largest from each origin counts. Importing one again, or by way of another, adds nothing twice.
func (b *Brain) InheritCosts(costs []*pb.PlanCost, own uint64) {
	for _, c := range costs {
		if a := b.accounts.find(c.Name, c.Version); a != nil {
			a.inherit(c, own)
		} else if len(b.accounts) < maxAccounts {
			a := &account{name: c.Name, version: c.Version}
			a.inherit(c, own)
			b.accounts = append(b.accounts, a)
		}
	}
	for _, p := range b.plans {
		p.reprice(b.cfg.Pools)
	}
}

func (a *account) inherit(c *pb.PlanCost, own uint64) {
	sameOrigin := func(part *pb.PlanCost) bool { return part.Origin == c.Origin }
	var held *pb.PlanCost
	for _, part := range a.parts(own) {
		if sameOrigin(part) {
			held = part
		}
	}
	if c.CpuSeconds <= held.GetCpuSeconds() && c.GetEnhancedReplies() <= held.GetEnhancedReplies() {
		return
	}
	a.exchange(held, c)
	a.uncounted = a.uncounted || c.EnhancedReplies == nil
	if c.Origin != own {
		a.imported = append(slices.DeleteFunc(slices.Clone(a.imported), sameOrigin), c)
	}
}
