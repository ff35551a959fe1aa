package dispatch

import (
	"cmp"
	"math"
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A call is dear if its fixed part is over leastDear, and over dearShare of a usual call.
	leastDear, dearShare = time.Millisecond, 0.2
	// Clients are told of mostDear such stages, at most every shapeEvery, and again when a time has changed by the factor shapeChange.
	mostDear, shapeEvery, shapeChange = 64, 500 * time.Millisecond, 1.15
)

// dear reports whether each part of a split would pay much for being one, as it does in most servers that are written in Python.
func (k *callCost) dear() bool {
	if k == nil || !k.model.Known() {
		return false
	}
	fixed, perUnit := k.model.Line()
	return fixed > leastDear.Seconds() && fixed > dearShare*(fixed+perUnit*k.model.UsualSize())
}

// dearCalls returns the stages that clients should split no more than they must, and whether that is news.
func (c *Cell) dearCalls() (dear []*pb.DearCall, changed bool) {
	told := c.batchCosts.GetDear()
	if c.now.Sub(c.shapedAt) < shapeEvery {
		return told, false
	}
	c.shapedAt = c.now
	for kind, k := range c.costs {
		if !k.dear() {
			continue
		}
		if sum := c.sites[siteName{pool: kind.pool}].supply(c.now); sum.opportunistic && sum.batchSize == 0 {
			fixed, perUnit := k.model.Line()
			slow := sum.pace * (1 + k.model.Spread())
			dear = append(dear, &pb.DearCall{
				Plan: kind.plan, Stage: kind.stage, Cores: uint32(math.Ceil(sum.spare)),
				FixedNs: int64(scale(time.Second, fixed*slow) + sum.trip), PerUnitNs: int64(scale(time.Second, perUnit*slow)),
			})
		}
	}
	slices.SortFunc(dear, func(a, b *pb.DearCall) int {
		return cmp.Or(cmp.Compare(a.Plan, b.Plan), cmp.Compare(a.Stage, b.Stage), cmp.Compare(a.FixedNs, b.FixedNs))
	})
	if dear = dear[:min(len(dear), mostDear)]; slices.EqualFunc(dear, told, alikeCalls) {
		return told, false
	}
	return dear, true
}

func alikeCalls(a, b *pb.DearCall) bool {
	near := func(x, y int64) bool { return float64(max(x, y)) <= shapeChange*float64(min(x, y)) }
	return a.Plan == b.Plan && a.Stage == b.Stage && near(int64(a.Cores), int64(b.Cores)) && near(a.FixedNs, b.FixedNs) && near(a.FixedNs+a.PerUnitNs, b.FixedNs+b.PerUnitNs)
}

// awaitsSiblings reports whether a plan's first part should not start yet, because a few hosts could not end all of its dear parts in time.
// It would keep a replica from a plan that needs only one.
func (c *Cell) awaitsSiblings(s *site, p *part) bool {
	e := p.costAt(s)
	if p.order.begun || p.order.tests || p.Share >= 1 || len(s.hosts) > fewHosts || !e.of.dear() {
		return false
	}
	var room int
	for _, h := range s.hosts {
		if h.using && h.batching.size > 0 {
			return false
		} else if h.using {
			left := p.finishBy.Sub(c.now) - h.wait(c.now) - h.trip
			room += max(h.slots, 1) * int(max(left, 0)/max(scale(e.least, h.paceAt(c.now)), 1))
		}
	}
	return float64(room)*p.Share < whole
}
