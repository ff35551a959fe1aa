package policy

import (
	"maps"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// forwarding is the recent CPU of a plan's finished work: in its own stages, and in the calls that
// those forwarded to pools that it does not list. It fades only while the plan runs.
type forwarding struct {
	staged float64
	byPool map[string]float64
}

func (f *forwarding) learn(keep float64, p *plan, r *pb.Report) {
	var staged float64
	for _, pool := range r.GetPools() {
		for _, w := range pool.Gates.GetStages() {
			switch {
			case w.Plan != p.Name:
			case p.stageOf(w) >= 0:
				staged += w.Seconds
			case w.Seconds > 0:
				f.add(pool.Name, w.Seconds)
			}
		}
	}
	if staged == 0 {
		return
	}
	f.staged = (f.staged + staged) * keep
	for pool, seconds := range f.byPool {
		if f.byPool[pool] *= keep; seconds < leastForwarded*f.staged {
			delete(f.byPool, pool)
		}
	}
}

func (f *forwarding) add(pool string, seconds float64) {
	if f.byPool == nil {
		f.byPool = map[string]float64{}
	}
	f.byPool[pool] += seconds
}

// share is the forwarded CPU for each second in the stages.
func (f *forwarding) share() (sum float64) {
	for _, pool := range slices.Sorted(maps.Keys(f.byPool)) {
		sum += ratio(f.byPool[pool], f.staged)
	}
	return sum
}

// restore is the inverse of [Brain.forwarded]. It counts as a second of work.
func (f *forwarding) restore(t *pb.PlanTerms, stagesMs float64) {
	for _, saved := range t.GetForwarded() {
		f.staged = 1
		f.add(saved.Pool, saved.CostMs/stagesMs)
	}
}

// clearForwarded raises a sharded pool's mean price, which only forwarded work pays, until the pool as a whole
// has room. Shards' prices cannot do that: they follow the shards that requests name, which a handler may not call.
// It reports whether the price is now far from before.
func (m *market) clearForwarded(pool int, supply, before float64) (moved bool) {
	if !slices.ContainsFunc(m.terms.Plans, func(p *pb.PlanTerms) bool {
		return slices.ContainsFunc(p.Forwarded, func(f *pb.ForwardedCost) bool { return f.Pool == m.terms.Pools[pool].Name })
	}) {
		return false
	}
	c := m.poolConstraint(pool, supply, 1)
	mean := *c.price
	*c.price = math.Inf(1)
	c.target = max(supply, c.load()+tolerance*supply) // Shards' own work may be a little over already.
	*c.price = mean
	c.clear(tolerance, true)
	return math.Abs(*c.price-before) > 0.005*before
}

// forwarded lists what a plan is charged for beyond its stages. A pool with no cores is left out, since
// the plan may seldom need it.
func (b *Brain) forwarded(now mono.Time, p *plan) (all []*pb.ForwardedCost) {
	for _, on := range b.pools {
		if share := ratio(p.forwarding.byPool[on.Name], p.forwarding.staged); share > 0 && on.coresToPrice(now) > 0 {
			all = append(all, &pb.ForwardedCost{Pool: on.Name, CostMs: share * p.stagesMs()})
		}
	}
	return all
}
