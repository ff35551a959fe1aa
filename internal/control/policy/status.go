package policy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Status describes the policy and the last few seconds. It changes nothing.
func (b *Brain) Status(now mono.Time) *pb.PolicyStatus {
	recent := b.traffic.recent()
	s := &pb.PolicyStatus{
		Stopped: b.stopped, Limit: b.limit,
		Stolen: b.stolen(), Cuts: b.cuts(), ZonePools: b.zonePools(), Advice: b.advice(),
		NextTickS: max(b.tickAt.Sub(now).Seconds(), 0), Reasons: map[string]float64{}, Notes: b.notes(),
	}
	// Prices keep absent clients in mind, but an operator needs to see that they are gone.
	if b.traffic.present() {
		s.Clients, s.RequestsPerS = b.traffic.clients, b.traffic.rate()
	}
	for reason, n := range recent.reasons {
		if n > 0 {
			s.Reasons[choose.Reason(reason).String()] = n / recent.requests
		}
	}
	s.Coverage = ratio(recent.reasons[choose.Enhanced], recent.requests)
	for _, name := range append(slices.Sorted(maps.Keys(b.endpoints)), slices.Sorted(maps.Keys(b.excluded))...) {
		t := b.tailsFor(name)[name]
		s.Endpoints = append(s.Endpoints, &pb.EndpointStatus{
			Name: name, BaselineP50Ms: millis(t.Present.P50), BaselineP99Ms: millis(t.Present.P99),
			CutoffMs:       float64(named(b.out.Terms.GetEndpoints(), name).GetCutoffUs()) / 1e3,
			AddedWaitP50Ms: millis(t.Wait.Quantile(0.5)), AddedWaitP99Ms: millis(t.Wait.Quantile(0.99)), Promise: b.promise(name),
		})
	}
	for _, p := range b.pools {
		if p.Store {
			s.Stores = append(s.Stores, b.storeStatus(p))
		} else {
			s.Resources = append(s.Resources, b.poolStatus(now, p)...)
		}
	}
	for _, c := range b.caps {
		s.Caps = append(s.Caps, &pb.CapStatus{
			Name: c.Name, LimitPerS: c.PerSecond, UsedPerS: c.used(), WantedPerS: c.wanted(),
			Price: named(b.out.Terms.GetCaps(), c.Name).GetPrice(),
		})
	}
	for i := range b.plans {
		s.Plans = append(s.Plans, b.planStatus(i, recent))
	}
	s.WastedShare = b.Overview().WastedShare()
	return s
}

// stolen is the share of reserved cores' time that hypervisors take.
func (b *Brain) stolen() float64 {
	var lost, total float64
	for _, p := range b.pools {
		if !p.Opportunistic && p.useKnown() {
			lost, total = lost+p.stolen, total+p.total
		}
	}
	return ratio(lost, total)
}

func (b *Brain) poolStatus(now mono.Time, p *pool) []*pb.ResourceStatus {
	describe := func(r *resource) *pb.ResourceStatus {
		s := &pb.ResourceStatus{
			Pool: p.Name, Opportunistic: p.Opportunistic, Gates: uint32(r.gates), Cores: r.cores,
			UseUnknown: !r.useKnown(), SpareCores: r.cores * p.spare(r),
			Share: min(p.share, b.allowed()), Harmed: now < p.gateTest.doubtEnds, Closed: true,
		}
		if r.useKnown() {
			s.BaselineUse, s.ExtraUse = ratio(r.baseline, r.total), ratio(r.extra, r.total)
		}
		return s
	}
	whole := describe(&p.resource)
	terms := named(b.out.Terms.GetPools(), p.Name)
	whole.Price, whole.Closed = terms.GetPrice(), terms == nil || terms.Closed || p.cores == 0
	if p.Local {
		whole.Local, whole.Cores = true, ratio(p.total, p.elapsed)
	}
	list := []*pb.ResourceStatus{whole}
	for _, name := range p.shardNames {
		if name == "" { // That names the whole pool, which has these gates too.
			continue
		}
		shard := describe(p.shards[name])
		shard.Shard = name
		if i, ok := slices.BinarySearchFunc(terms.GetShards(), name, func(s *pb.ShardTerms, name string) int { return cmp.Compare(s.Name, name) }); ok {
			shard.Price, shard.Closed = float64(terms.Shards[i].Price), terms.Shards[i].Closed
		}
		list = append(list, shard)
	}
	return list
}

func (b *Brain) planStatus(i int, recent *recentEndings) *pb.PlanStatus {
	p := b.plans[i]
	s := &pb.PlanStatus{
		Name: p.Name, Version: p.Version, Mode: p.Mode, Users: p.Users,
		CpuHours: p.total.used / 3600, WastedCpuHours: p.total.wasted() / 3600, Cost: p.money, EnhancedReplies: p.enhancedReplies(),
		Troubles: b.traffic.troubles.of(p.Name, recent.requests), Hold: p.holdStatus(recent),
	}
	withdrawn, _ := b.values.withdrawn.list([]*plan{p})
	for _, w := range withdrawn {
		s.WithdrawnFrom = append(s.WithdrawnFrom, w.Segment)
	}
	for reason := range choose.Reasons {
		if reason.Attempted() || reason == choose.StoreBusy {
			s.Attempted += recent.share(p.Name, reason)
		}
	}
	s.Coverage = recent.share(p.Name, choose.Enhanced)
	for j := range p.Stages {
		s.Stages = append(s.Stages, p.stageStatus(j))
	}
	if m := b.market.For(i); m != nil {
		s.Target, s.Segments = m.Targets(i)
	}
	for _, segment := range s.Segments {
		key := spelling.Key(segment.Name)
		segment.Coverage = ratio(b.traffic.endings[ending{key, p.Name, choose.Enhanced}], recent.segments[key])
	}
	return s
}

// recentEndings is the recent requests, added up in several ways.
type recentEndings struct {
	requests float64
	reasons  [choose.Reasons]float64
	segments map[string]float64
	plans    map[ending]float64 // with no segment
}

func (t *traffic) recent() *recentEndings {
	r := &recentEndings{segments: map[string]float64{}, plans: map[ending]float64{}}
	if t.idle() { // Counts that fade alike would keep their shares for long.
		return r
	}
	// A fixed order gives the same sums, to the last bit, in every simulation.
	for _, e := range slices.SortedFunc(maps.Keys(t.endings), func(a, b ending) int {
		return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.plan, b.plan), cmp.Compare(a.reason, b.reason))
	}) {
		n := t.endings[e]
		r.requests += n
		r.reasons[e.reason] += n
		r.segments[e.segment] += n
		r.plans[ending{plan: e.plan, reason: e.reason}] += n
	}
	return r
}

func (r *recentEndings) share(plan string, reason choose.Reason) float64 {
	return ratio(r.plans[ending{plan: plan, reason: reason}], r.requests)
}

// chose is the share of requests whose ending concerns the plan.
func (r *recentEndings) chose(plan string) (share float64) {
	for reason := range choose.Reasons {
		share += r.share(plan, reason)
	}
	return share
}
