package policy

import (
	"cmp"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// writeKinds adds to draft terms what concerns stores, local pools and stages that fan out.
func (b *Brain) writeKinds(t *pb.Terms) {
	for i, on := range b.pools {
		if on.Store {
			t.Pools[i].SlowReadUs = b.slowRead(on).Microseconds()
		}
		for j, p := range b.plans {
			for k, configured := range p.Stages {
				st := t.Plans[j].Stages[k]
				switch {
				case configured.Pool != on.Name:
					continue
				case on.Store:
					st.Kind = choose.Store
				case on.Local:
					st.Kind = choose.Local
				case configured.AllShards:
					st.Kind, st.Shards = choose.AllShards, uint32(len(on.shardNames))
				default:
					continue
				}
				st.Pool, st.KindPool = "", on.Name
			}
		}
	}
}

// clearFanOut raises a sharded pool's mean price, which stages that fan out pay, until their even
// shares fit beside the work of the requests that name a shard, on the shard with the least room.
// It reports whether the price is now far from before.
func (m *market) clearFanOut(pool int, supply float64, shards []shardSupply, before float64) (moved bool) {
	var costs [choose.MaxPlans]float64
	for p := range m.terms.Plans {
		uses, _ := m.compiled.Uses(p)
		for _, u := range uses {
			if u.AllShards && u.Pool == pool {
				costs[p] += u.CostMs
			}
		}
	}
	if slices.Max(costs[:]) == 0 {
		return false
	}
	tightest := slices.MinFunc(shards, func(a, b shardSupply) int { return cmp.Compare(a.capacity, b.capacity) })
	c := m.poolConstraint(pool, supply*tightest.capacity, 1)
	c.load = func() (fanned float64) {
		asked := m.demand(1).asked
		for p, units := range asked {
			fanned += units * costs[p]
		}
		return fanned/float64(len(shards)) + (m.poolLoad(&asked, pool)-fanned)*tightest.traffic
	}
	mean := *c.price
	*c.price = math.Inf(1)
	c.target = max(c.target, c.load()+tolerance*c.target, 1e-9) // The shard's own work may be a little over already.
	*c.price = mean
	c.clear(tolerance, true)
	return math.Abs(*c.price-before) > 0.005*before
}
