package market

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Clear finds the prices for at least one zone, and writes them into the terms, with
// the exploration and the ceilings that go with them.
func (m *Market) Clear(now mono.Time, zones []Zone, limits Limits) {
	m.limits = limits
	m.enter(zones)
	m.boundSegments()
	m.budgetExploration()
	m.open()
	m.solve(noPool)
	m.writePrices(now)
	m.writeCoverage()
}

// boundSegments prepares each segment's max_coverage. A bar keeps the most
// valuable requests, but needs a sample to be set from. Without one, requests are
// passed over at random.
func (m *Market) boundSegments() {
	for i, segment := range m.terms.Segments {
		most := m.limits.Coverage[i]
		if most < 1 && float64(m.segments[i].samples)*most < minSegmentSample {
			segment.Skip = 1 - most
		}
		if most == 1 || segment.Skip > 0 {
			segment.Bar = 0
			continue
		}
		for _, worth := range segment.Plans {
			worth.Explore = min(worth.Explore, most*exploreBudget)
			m.limits.Coverage[i] -= worth.Explore
		}
	}
}

// budgetExploration scales each plan's exploration to fit its part of every
// resource's budget, and takes what it will use out of the supply.
func (m *Market) budgetExploration() {
	for _, z := range m.zones {
		for i, supply := range z.Pools {
			closeIfEmpty(&z.prices[i], supply)
		}
	}
	var explored, attempts [choose.MaxPlans]float64 // the size and the number, for each request of any kind
	live := 0.0
	for p, plan := range m.terms.Plans {
		if plan.Mode == pb.PlanMode_PLAN_MODE_LIVE {
			live++
			for i, segment := range m.terms.Segments {
				explored[p] += segment.Plans[p].Explore * m.segments[i].offered[p] * (1 + m.limits.Overruns[p])
				attempts[p] += segment.Plans[p].Explore * m.segments[i].eligible[p]
			}
		}
	}
	for p := range m.terms.Plans {
		// Several plans share a resource, though seldom all of them.
		scale := min(1, exploreBudget/math.Sqrt(live)/m.mostShareUsed(p, explored[p]))
		if explored[p] > 0 {
			scale = min(scale, exploreAllowance*m.limits.Attempts[p]/(attempts[p]*m.rate()))
		}
		explored[p] *= scale
		for _, segment := range m.terms.Segments {
			segment.Plans[p].Explore *= scale
		}
	}
	for _, z := range m.zones {
		for i := range z.Pools {
			z.Pools[i] = max(z.Pools[i]-z.Rate*z.poolLoad(&explored, i), z.Pools[i]/2)
		}
	}
	for k := range m.limits.Caps {
		m.limits.Caps[k] -= m.rate() * m.capLoad(&explored, k)
	}
}

// mostShareUsed is the largest share of any pool or cap that a plan would take, at so much size for each request.
func (m *Market) mostShareUsed(plan int, size float64) (most float64) {
	var units [choose.MaxPlans]float64
	units[plan] = size
	count := func(load, supply float64) {
		if load > 0 {
			most = max(most, load/supply)
		}
	}
	for i := range m.terms.Pools {
		var load, supply float64
		for _, z := range m.zones {
			load, supply = load+z.Rate*z.poolLoad(&units, i), supply+z.Pools[i]
		}
		count(load, supply)
	}
	for k, supply := range m.limits.Caps {
		count(m.rate()*m.capLoad(&units, k), supply)
	}
	return most
}

// open fixes the share of each plan's winners that will attempt it. The terms'
// holdouts and skips must be final.
func (m *Market) open() {
	for s, segment := range m.terms.Segments {
		for p, plan := range m.terms.Plans {
			switch plan.Mode {
			case pb.PlanMode_PLAN_MODE_LIVE:
				m.segments[s].attempted[p] = (1 - segment.Skip) * (1 - segment.Plans[p].Holdout)
			case pb.PlanMode_PLAN_MODE_DARK:
				m.segments[s].attempted[p] = 1 - segment.Skip
			}
		}
	}
}

func (m *Market) writePrices(now mono.Time) {
	t := m.terms
	for k, c := range t.Caps {
		if c.Closed = math.IsInf(m.caps[k], 1); !c.Closed {
			c.Price = m.caps[k]
		}
	}
	for i, p := range t.Plans {
		p.Toll = m.tolls[i]
	}
	if len(m.zones) == 1 {
		m.zones[0].writePools(now, t.Pools)
		return
	}
	for _, z := range m.zones {
		own := proto.CloneOf(&pb.ZoneTerms{Name: z.Name, Pools: t.Pools})
		z.writePools(now, own.Pools)
		t.Zones = append(t.Zones, own)
	}
	for i := range t.Pools {
		m.writeMeans(i)
	}
}

func (z *zone) writePools(now mono.Time, pools []*pb.PoolTerms) {
	for i, p := range pools {
		if p.Closed = math.IsInf(z.prices[i], 1); p.Closed {
			continue
		}
		p.Price = z.prices[i]
		for _, shard := range z.Shards[i] {
			p.Shards = append(p.Shards, &pb.ShardTerms{Name: shard.Name, Price: float32(shard.price)})
		}
		slices.SortFunc(p.Shards, byName)
		if c := &z.losses[i]; !p.Sharded {
			if now.Sub(c.at) >= lossCurveEvery || math.Abs(z.Pools[i]-c.supply) > lossCurveChange*c.supply {
				*c = lossCurve{z.pricesAfterLoss(i), now, z.Pools[i]}
			}
			p.Curve = c.prices
		}
	}
}

func byName(a, b *pb.ShardTerms) int { return cmp.Compare(a.Name, b.Name) }

// writeMeans prices a pool for the clients that get no zone's prices: at the mean of the zones where it is open.
func (m *Market) writeMeans(pool int) {
	mean, rate := m.terms.Pools[pool], 0.0
	type shardMean struct {
		*pb.ShardTerms
		rate float64
	}
	shards := map[string]*shardMean{}
	for n, z := range m.zones {
		own := m.terms.Zones[n].Pools[pool]
		if own.Closed {
			continue
		}
		if mean.Closed {
			mean.Closed, mean.Curve = false, make([]float64, len(own.Curve))
		}
		rate += z.Rate
		mean.Price += (own.Price - mean.Price) * ratio(z.Rate, rate)
		for i, price := range own.Curve {
			mean.Curve[i] += (price - mean.Curve[i]) * ratio(z.Rate, rate)
		}
		for _, shard := range own.Shards {
			s := shards[shard.Name]
			if s == nil {
				s = &shardMean{ShardTerms: &pb.ShardTerms{Name: shard.Name}}
				shards[s.Name], mean.Shards = s, append(mean.Shards, s.ShardTerms)
			}
			s.rate += z.Rate
			s.Price += (shard.Price - s.Price) * float32(ratio(z.Rate, s.rate))
		}
	}
	slices.SortFunc(mean.Shards, byName)
}

// writeCoverage turns the coverage that the prices should give into ceilings,
// and sets what explored work bids.
func (m *Market) writeCoverage() {
	d := m.demand()
	m.countWins()
	for p, plan := range m.terms.Plans {
		plan.ExploreBid = exploreBid * max(ratio(d.gain[p], d.units[p]), m.goingRate(p), ratio(m.meanGain, m.meanSize))
	}
	for i, segment := range m.terms.Segments {
		if demand := &m.segments[i]; demand.samples >= minSegmentSample {
			for p, worth := range segment.Plans {
				var planned float64
				for _, z := range m.zones { // Requests that cannot have the plan may all be another service's.
					planned = max(planned, m.terms.Plans[p].Users*ratio(z.wins[i][p], z.Rate*demand.eligible[p]))
				}
				worth.Ceiling = min(worth.Ceiling, ceilingRatio*planned+ceilingSlack)
			}
		}
	}
}

// goingRate is what a plan's pools charge it in the dearest zone. A plan that nobody wins still has to outbid the work that they do run.
func (m *Market) goingRate(plan int) (most float64) {
	uses, _ := m.compiled.Uses(plan)
	for _, z := range m.zones {
		var going float64
		for _, u := range uses {
			if price := min(z.prices[u.Pool], z.prices[u.Or]); !math.IsInf(price, 1) {
				going += price * u.CostMs
			}
		}
		most = max(most, going)
	}
	return most
}
