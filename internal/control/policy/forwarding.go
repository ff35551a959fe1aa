package policy

import (
	"maps"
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
