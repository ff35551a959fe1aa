package policy

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/market"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// price restates the policy as terms for the capacity and demand that exist now.
// Until there is a sample to price from, every pool is closed.
func (b *Brain) price(now mono.Time) *pb.Terms {
	b.handDownWithdrawals()
	t := b.draft(now)
	ready := len(b.traffic.sample) >= minSample && b.traffic.rate() > 0 && len(t.Endpoints) > 0
	pools, limits := b.supply(now, t, ready)
	b.handover = nil
	if !ready {
		b.market, b.out.Uses = nil, nil
		return t
	}
	b.writeWorths(t)
	limits.Fair, limits.LiveFirst = !b.valued(), true
	b.market = market.New(t, b.traffic.sample, b.market)
	for i, p := range b.plans {
		offered := b.market.Offered(i)
		p.offered = min(ratio(offered, t.Plans[i].Users), 1) * b.traffic.rate()
		p.crest.note(now, p.offered)
		limits.Attempts = append(limits.Attempts, b.mostAttempts(p))
	}
	b.clear(now, pools, limits)
	b.trimShards(t)
	return t
}

// draft returns terms with everything but prices.
func (b *Brain) draft(now mono.Time) *pb.Terms {
	t := &pb.Terms{Stopped: b.stopped, UserHoldout: b.cfg.Measure.UserHoldout, Cuts: b.fleetCuts(), CellCuts: b.keptCellCuts(), Trial: b.schedule()}
	rate := max(b.traffic.rate(), 1e-9)
	t.SampleRate = min(b.portion.Tokens*b.cfg.Measure.MaxTokensPerSecond/rate, 1)
	t.SurveyRate = min(b.portion.Sample*surveysPerSecond/rate, 1)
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
	t.Endpoints, t.Features = b.cutoffs(), b.featureTerms()
	featured := len(t.Features) > 0 && choosesAmong(b.out.Terms)
	for _, name := range b.traffic.segmentNames(b.cfg.Segments, b.values.withdrawn.segments(b.plans)) {
		s := &pb.SegmentTerms{Name: name, Bar: named(b.out.Terms.GetSegments(), name).GetBar()}
		if b.cfg.MaxCoverage(name) == 0 {
			s.Skip = 1
		}
		seen := b.traffic.segments[spelling.Key(name)]
		for _, p := range b.plans {
			s.Plans = append(s.Plans, b.values.terms(keyFor(name, p.Name, p.Version), seen != nil && seen.hinted, seen.dithersWidely(now), featured, seen.typicalHint(p.Name)))
		}
		t.Segments = append(t.Segments, s)
	}
	b.values.withdrawn.bind(t)
	t.SharesControls = b.values.latest.GetSharesControls()
	return t
}

// supply advances every ramp, and returns what may be sold until the next step, with pools in CPU-milliseconds a second.
// A successor's ramps start where its predecessor's terms stood: at the top.
func (b *Brain) supply(now mono.Time, t *pb.Terms, ready bool) (pools []float64, limits market.Limits) {
	limit, inherited := b.allowed(), b.handover != nil
	if limit == 0 {
		b.resumedAt = now.Add(step + raiseRamp + step)
	}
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
			spare = p.shardsSpare()
		}
		pools = append(pools, booking*spare*1e3)
	}
	for _, c := range b.caps {
		limits.Caps = append(limits.Caps, ramp(&c.booked, now, c.PerSecond*capUse*math.Ceil(limit), raiseRamp, inherited))
	}
	for _, segment := range t.Segments {
		limits.Coverage = append(limits.Coverage, b.cfg.MaxCoverage(segment.Name))
	}
	return pools, limits
}

// trimShards shortens the cutoff for the shards whose requests are faster than the rest.
func (b *Brain) trimShards(t *pb.Terms) {
	pools := slices.Clone(t.Pools)
	for _, z := range t.Zones {
		pools = append(pools, z.Pools...)
	}
	for _, p := range pools {
		for _, shard := range p.Shards {
			shard.CutoffTrim = float32(b.traffic.cutoffTrim(shard.Name))
		}
	}
}
