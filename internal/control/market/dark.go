package market

import (
	"math"
	"math/bits"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A dark plan is never measured, so its value is a guess that must not set the prices that live plans pay. Where both use
// a pool, a cap or a segment's coverage, only the live ones count towards its price. A toll keeps the dark ones to what is left.

// roles sorts the plans that use one resource, as sets.
type roles struct{ pay, yield uint16 }

// contested has the roles at each resource, in the order of the terms.
type contested struct {
	pools    [choose.MaxPools]roles
	caps     [choose.MaxCaps]roles
	segments []roles
	// yielding is the plans that yield anywhere.
	yielding uint16
}

func (m *Market) findContested() (c contested) {
	var offered uint16
	among := func(users uint16) roles {
		byMode := map[pb.PlanMode]uint16{}
		for p := range members(users & offered) {
			byMode[m.terms.Plans[p].Mode] |= 1 << p
		}
		if !m.limits.LiveFirst || byMode[pb.PlanMode_PLAN_MODE_LIVE] == 0 {
			return roles{pay: allPlans}
		}
		dark := byMode[pb.PlanMode_PLAN_MODE_DARK]
		c.yielding |= dark
		return roles{^dark, dark}
	}
	atSegment := make([]uint16, len(m.segments))
	for i := range m.bids {
		atSegment[m.bids[i].Segment] |= m.bids[i].Plans
		offered |= m.bids[i].Plans
	}
	var atPool [choose.MaxPools]uint16
	var atCap [choose.MaxCaps]uint16
	for p := range m.terms.Plans {
		pools, caps := (&group{Market: m, plans: 1 << p}).resources()
		for i := range members(pools) {
			atPool[i] |= 1 << p
		}
		for k := range members(caps) {
			atCap[k] |= 1 << p
		}
	}
	for i := range m.terms.Pools {
		c.pools[i] = among(atPool[i])
	}
	for k := range m.terms.Caps {
		c.caps[k] = among(atCap[k])
	}
	for i, users := range atSegment {
		if !m.hasBar(i) {
			users = 0
		}
		c.segments = append(c.segments, among(users))
	}
	return c
}

const allPlans = math.MaxUint16

// only leaves out the amounts of other plans.
func only(plans uint16, amounts [choose.MaxPlans]float64) *[choose.MaxPlans]float64 {
	for p := range members(^plans) {
		amounts[p] = 0
	}
	return &amounts
}

// crowding is the most that a plan takes of its room at any resource where it yields. The room is an equal
// part of what live plans leave, or of darkBudget, so that a plan can be tried beside a full pool too.
func (m *Market) crowding(plan int) (most float64) {
	own := uint16(1) << plan
	if m.contested.yielding&own == 0 {
		return 0
	}
	count := func(r roles, supply float64, load func(plans uint16) float64) {
		if r.yield&own != 0 {
			room := max(supply-load(r.pay), darkBudget*supply) / float64(bits.OnesCount16(r.yield))
			most = max(most, ratio(load(own), room))
		}
	}
	for _, z := range m.zones {
		d := z.demand()
		for i, supply := range z.Pools {
			count(m.contested.pools[i], supply, func(plans uint16) float64 { return z.loadOf(plans, &d, i) })
		}
	}
	for k, supply := range m.limits.Caps {
		count(m.contested.caps[k], supply, func(plans uint16) float64 { return m.capLoad(only(plans, m.demand().units), k) })
	}
	for i, r := range m.contested.segments {
		count(r, m.limits.Coverage[i], func(plans uint16) float64 { return m.mostCoverage(plans, i) })
	}
	return most
}

// Yields reports whether a plan's toll is there to leave room for live plans.
func (m *Market) Yields(plan int) bool {
	return m.crowding(plan) > m.boundAttempts(plan)/m.limits.Attempts[plan]
}
