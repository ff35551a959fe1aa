package market

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// fairSlack keeps the sum of the groups' dues under the supply, so that some group always does without a boost.
const fairSlack = 0.95

// A group is a set of plans that requests offer together, directly or through others. The values
// of two groups need not be in the same units. So the weaker one's are boosted until it has an equal
// part of a resource that they both want, or all that it wants. What it leaves is the others'.
type group struct {
	*Market
	plans uint16
	// boost is what its values are to be multiplied by, less 1.
	boost float64
}

// members yields the plans of a set.
func members(set uint16) iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; set != 0 && yield(bits.TrailingZeros16(set)); set &= set - 1 {
		}
	}
}

// findGroups returns those that have a plan which runs.
func (m *Market) findGroups() (groups []*group) {
	var sets []uint16
	for i := range m.bids {
		joined := m.bids[i].Plans
		if sets = slices.DeleteFunc(sets, func(set uint16) bool {
			if set&joined != 0 {
				joined |= set
			}
			return set&joined != 0
		}); joined != 0 {
			sets = append(sets, joined)
		}
	}
	slices.Sort(sets)
	for _, set := range sets {
		if slices.ContainsFunc(slices.Collect(members(set)), m.runs) {
			groups = append(groups, &group{m, set, m.boosts[bits.TrailingZeros16(set)]})
		}
	}
	return groups
}

func (m *Market) runs(plan int) bool { return m.terms.Plans[plan].Mode >= pb.PlanMode_PLAN_MODE_DARK }

// fairConstraints returns one for each group, in which the boost stands for a price.
func (m *Market) fairConstraints(groups []*group) (constraints []constraint) {
	// These count the groups that use each resource.
	var atPool [choose.MaxPools]float64
	var atCap [choose.MaxCaps]float64
	for _, g := range groups {
		pools, caps := g.resources()
		for i := range members(pools) {
			atPool[i]++
		}
		for k := range members(caps) {
			atCap[k]++
		}
	}
	for _, g := range groups {
		constraints = append(constraints, constraint{&g.boost, func() float64 { return fairSlack / g.served(&atPool, &atCap) }, 1, 1, 0})
	}
	return constraints
}

// resources returns the sets of pools and caps that the group uses.
func (g *group) resources() (pools, caps uint16) {
	for p := range members(g.plans) {
		if uses, draws := g.compiled.Uses(p); g.runs(p) {
			for _, u := range uses {
				pools |= 1<<u.Pool | 1<<u.Or
			}
			for _, d := range draws {
				caps |= 1 << d.Cap
			}
		}
	}
	return pools, caps
}

// apply puts the group's boost in the bids and the terms.
func (g *group) apply() {
	for p := range members(g.plans) {
		if by := (1 + g.boost) / (1 + g.boosts[p]); by != 1 {
			ScaleValues(g.terms, p, by)
			g.boosts[p], g.weighed = g.boost, g.weighed+1
			for i := range g.bids {
				o := &g.bids[i].Options[p]
				o.Value, o.Gain = o.Value*by, o.Gain*by
			}
		}
	}
}

// own leaves out the other groups' plans.
func (g *group) own(d demand) (units [choose.MaxPlans]float64, sum float64) {
	for p := range members(g.plans) {
		units[p], sum = d.units[p], sum+d.units[p]
	}
	return units, sum
}

// served is the most that the group has of its due of any resource that is shared and scarce, or
// if that is more, the share that it gets of what it would if those were free.
func (g *group) served(atPool *[choose.MaxPools]float64, atCap *[choose.MaxCaps]float64) (most float64) {
	g.apply()
	caps := g.caps
	all, gets := g.own(g.demand())
	for k, supply := range g.limits.Caps {
		if atCap[k] > 1 && g.caps[k] > 0 && supply > 0 {
			most = max(most, g.capLoad(&all, k)*atCap[k]/supply)
		}
	}
	var used, whole [choose.MaxPools]float64
	var wants float64
	for _, z := range g.zones {
		d, prices, tiers := z.demand(), z.prices, z.tiers
		units, _ := g.own(d)
		for i, supply := range z.Pools {
			if atPool[i] > 1 && prices[i] > 0 && supply > 0 {
				used[i], whole[i] = used[i]+z.poolLoad(&units, i), whole[i]+z.fullLoad(&d, i)
			}
		}
		for i, supply := range z.Pools {
			if atPool[i] > 1 && supply > 0 {
				z.prices[i], z.tiers[i] = 0, freed(tiers[i])
			}
		}
		for k, supply := range g.limits.Caps {
			if atCap[k] > 1 && supply > 0 {
				g.caps[k] = 0
			}
		}
		_, free := g.own(z.demand())
		wants, z.prices, z.tiers, g.caps = wants+free, prices, tiers, caps
	}
	if wants == 0 {
		return 1
	}
	for i := range used {
		most = max(most, ratio(used[i]*atPool[i], whole[i]))
	}
	return max(most, gets/wants)
}

// fullLoad is the load that runs on a pool when its price has just filled it. Where work is booked first, that is less than the supply.
func (z *zone) fullLoad(d *demand, pool int) float64 {
	return z.Pools[pool] * ratio(z.poolLoad(&d.units, pool), z.loadOf(allPlans, d, pool))
}

// freed returns the tiers with every open shard at no price.
func freed(tiers *[shardTiers]float64) *[shardTiers]float64 {
	if tiers == nil {
		return nil
	}
	free := *tiers
	for i := range free {
		if !math.IsInf(free[i], 1) {
			free[i] = 0
		}
	}
	return &free
}
