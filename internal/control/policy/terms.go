package policy

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// price restates the policy as terms for the capacity and demand that exist now.
// Until there is a sample to price from, every pool is closed.
func (b *Brain) price(now mono.Time) *pb.Terms {
	b.handDownWithdrawals()
	t := b.draft(now)
	ready := len(b.traffic.sample) >= minSample && b.traffic.rate() > 0 && len(t.Endpoints) > 0
	s := b.supply(now, t, ready)
	b.handover = nil
	if !ready {
		b.market = nil
		return t
	}
	m := newMarket(t, &b.traffic, b.market)
	b.market, m.supply = m, s
	b.shareGrowth(m)
	for _, p := range b.plans {
		s.attempts = append(s.attempts, b.mostAttempts(p))
	}
	m.boundSegments(s)
	m.budgetExploration(s)
	m.open()
	m.solve(s)
	b.writePrices(now, t, s)
	m.writeCoverage()
	for i, p := range b.plans {
		p.attempts = m.attempts(i)
	}
	return t
}

// draft returns terms with everything but prices.
func (b *Brain) draft(now mono.Time) *pb.Terms {
	t := &pb.Terms{Stopped: b.stopped, UserHoldout: b.cfg.Measure.UserHoldout, QuietPeriods: b.frontEnds.periods(), Cuts: b.scope.Cuts()}
	rate := max(b.traffic.rate(), 1e-9)
	t.SampleRate = min(b.cfg.Measure.MaxTokensPerSecond/rate, 1)
	t.SurveyRate = min(surveysPerSecond/rate, 1)
	for _, p := range b.pools {
		t.Pools = append(t.Pools, &pb.PoolTerms{
			Name: p.Name, Reserved: !p.Opportunistic, Sharded: p.Sharded, Closed: true,
			Busy: ratio(p.baseline, p.total), Cores: p.coresToPrice(now),
		})
	}
	for _, c := range b.caps {
		t.Caps = append(t.Caps, &pb.CapTerms{Name: c.Name, Closed: true})
	}
	for _, p := range b.plans {
		terms := p.terms(ramp(&p.users, now, p.Users, rolloutRamp, false))
		terms.Forwarded = b.forwarded(now, p)
		t.Plans = append(t.Plans, terms)
	}
	b.writeKinds(t)
	t.Endpoints = b.cutoffs()
	for _, name := range b.traffic.segmentNames(b.cfg.Segments, b.values.withdrawn.segments(b.plans)) {
		s := &pb.SegmentTerms{Name: name, Bar: named(b.out.Terms.GetSegments(), name).GetBar()}
		if b.cfg.MaxCoverage(name) == 0 {
			s.Skip = 1
		}
		seen := b.traffic.segments[spelling.Key(name)]
		for _, p := range b.plans {
			s.Plans = append(s.Plans, b.values.terms(keyFor(name, p.Name, p.Version), seen != nil && seen.hinted, seen.typicalHint(p.Name)))
		}
		t.Segments = append(t.Segments, s)
	}
	b.values.withdrawn.bindOthers(t)
	return t
}

// supply advances every ramp, and returns what may be sold until the next step.
// A successor's ramps start where its predecessor's terms stood: at the top.
func (b *Brain) supply(now mono.Time, t *pb.Terms, ready bool) *supply {
	s := &supply{shards: make([][]shardSupply, len(b.pools))}
	limit, inherited := b.allowed(), b.handover != nil
	if !ready {
		limit = 0
	}
	for i, p := range b.pools {
		p.pricedCores = t.Pools[i].Cores
		ramped := p.pricedCores
		if p.Opportunistic {
			ramped = 1 // Replicas that return are used as fast as clients renew. What they cannot take is refused unburnt.
		}
		booking := ratio(ramp(&p.booked, now, p.booking(limit)*ramped, raiseRamp, inherited), ramped)
		spare := p.pricedCores * p.spare(&p.resource)
		if p.Sharded {
			s.shards[i], spare = b.shardSupply(p)
		}
		s.pools = append(s.pools, booking*spare*1e3)
	}
	for _, c := range b.caps {
		s.caps = append(s.caps, ramp(&c.booked, now, c.PerSecond*capUse*math.Ceil(limit), raiseRamp, inherited))
	}
	for _, segment := range t.Segments {
		s.coverage = append(s.coverage, b.cfg.MaxCoverage(segment.Name))
	}
	return s
}

// shardSupply lists a pool's live shards, and returns their spare cores in all.
func (b *Brain) shardSupply(p *pool) (shards []shardSupply, spare float64) {
	var traffic float64
	for _, name := range p.shardNames {
		s := shardSupply{name: name, traffic: b.traffic.shardWeight(name), capacity: p.shards[name].cores * p.spare(p.shards[name])}
		shards, traffic, spare = append(shards, s), traffic+s.traffic, spare+s.capacity
	}
	for _, name := range slices.Sorted(maps.Keys(b.traffic.shards)) {
		if p.shards[name] == nil {
			traffic += b.traffic.shards[name].recent
		}
	}
	for i := range shards {
		shards[i].traffic /= traffic
		shards[i].capacity = ratio(shards[i].capacity, spare)
	}
	return shards, spare
}

// boundSegments prepares each segment's max_coverage. A bar keeps the most
// valuable requests, but needs a sample to be set from. Without one, requests are
// passed over at random.
func (m *market) boundSegments(s *supply) {
	for i, segment := range m.terms.Segments {
		most := s.coverage[i]
		if most < 1 && float64(m.segments[i].samples)*most < minSegmentSample {
			segment.Skip = 1 - most
		}
		if most == 1 || segment.Skip > 0 {
			segment.Bar = 0
			continue
		}
		for _, worth := range segment.Plans {
			worth.Explore = min(worth.Explore, most*exploreBudget)
			s.coverage[i] -= worth.Explore
		}
	}
}

// budgetExploration scales each plan's exploration to fit its part of every
// resource's budget, and takes what it will use out of the supply.
func (m *market) budgetExploration(s *supply) {
	for i, supply := range s.pools {
		closeIfEmpty(&m.prices.Pools[i], supply)
	}
	var explored [choose.MaxPlans]float64
	live := 0.0
	for p, plan := range m.terms.Plans {
		if plan.Mode == pb.PlanMode_PLAN_MODE_LIVE {
			live++
			for i, segment := range m.terms.Segments {
				explored[p] += segment.Plans[p].Explore * m.offered[i][p]
			}
		}
	}
	for p := range m.terms.Plans {
		var own [choose.MaxPlans]float64
		own[p] = explored[p]
		scale := 1.0
		m.eachLoad(s, &own, func(supply *float64, load float64) {
			// Several plans share a resource, though seldom all of them.
			scale = min(scale, exploreBudget/math.Sqrt(live)**supply/load)
		})
		if explored[p] > 0 {
			scale = min(scale, exploreAllowance*s.attempts[p]*m.meanSize/explored[p])
		}
		explored[p] *= scale
		for _, segment := range m.terms.Segments {
			segment.Plans[p].Explore *= scale
		}
	}
	m.eachLoad(s, &explored, func(supply *float64, load float64) { *supply = max(*supply-load, 0) })
}

// eachLoad visits the pools and caps that some units of each plan put a load on.
func (m *market) eachLoad(s *supply, units *[choose.MaxPlans]float64, visit func(supply *float64, load float64)) {
	for i := range s.pools {
		if load := m.poolLoad(units, i); load > 0 {
			visit(&s.pools[i], load)
		}
	}
	for k := range s.caps {
		if load := m.capLoad(units, k); load > 0 {
			visit(&s.caps[k], load)
		}
	}
}

func (b *Brain) writePrices(now mono.Time, t *pb.Terms, s *supply) {
	m := b.market
	for i, p := range t.Pools {
		if p.Closed = math.IsInf(m.prices.Pools[i], 1); p.Closed {
			continue
		}
		p.Price = m.prices.Pools[i]
		for _, shard := range s.shards[i] {
			p.Shards = append(p.Shards, &pb.ShardTerms{
				Name: shard.name, Price: float32(shard.price), CutoffTrim: float32(b.traffic.cutoffTrim(shard.name)),
			})
		}
		slices.SortFunc(p.Shards, func(a, b *pb.ShardTerms) int { return cmp.Compare(a.Name, b.Name) })
		if own := b.pools[i]; !p.Sharded {
			if now.Sub(own.curveAt) >= curveEvery || math.Abs(s.pools[i]-own.curveSupply) > urgentCut*own.curveSupply {
				own.curve, own.curveAt, own.curveSupply = m.curve(i, s.pools[i]), now, s.pools[i]
			}
			p.Curve = own.curve
		}
	}
	for k, c := range t.Caps {
		if c.Closed = math.IsInf(m.prices.Caps[k], 1); !c.Closed {
			c.Price = m.prices.Caps[k]
		}
	}
	for i, p := range t.Plans {
		p.Toll = m.prices.Tolls[i]
	}
}

// writeCoverage turns the coverage that the prices should give into ceilings,
// and sets what explored work bids.
func (m *market) writeCoverage() {
	d := m.demand(1)
	for p, plan := range m.terms.Plans {
		uses, _ := m.compiled.Uses(p)
		// A plan that nobody wins still has to outbid the work that its pools do run.
		var going float64
		for _, u := range uses {
			if price := min(m.prices.Pools[u.Pool], m.prices.Pools[u.Or]); !math.IsInf(price, 1) {
				going += price * u.CostMs
			}
		}
		plan.ExploreBid = exploreBid * max(ratio(d.gain[p], d.units[p]), going, ratio(m.meanGain, m.meanSize))
	}
	for i, segment := range m.terms.Segments {
		if demand := &m.segments[i]; demand.samples >= minSegmentSample {
			for p, worth := range segment.Plans {
				// Requests that cannot have the plan may all be another service's.
				planned := m.terms.Plans[p].Users * ratio(demand.wins[p], demand.eligible[p])
				worth.Ceiling = min(worth.Ceiling, ceilingRatio*planned+ceilingSlack)
			}
		}
	}
}
