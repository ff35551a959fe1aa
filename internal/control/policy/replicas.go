package policy

import (
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/cells"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// DrawCurves samples the demand for one pool of replicas, and reports whether any was due. It takes as long as
// several steps of pricing. Output.Needs and the advice rest on it.
// A stop leaves the advice as it was, since replicas are slow to come back. It ignores limits, which more replicas would only undo.
func (b *Brain) DrawCurves(now mono.Time) bool {
	if b.allowed() == 0 || b.market == nil && !b.traffic.idle() {
		return false
	}
	for range b.pools {
		b.drawnPool = (b.drawnPool + 1) % len(b.pools)
		p := b.pools[b.drawnPool]
		if due, turn := p.demand.Due(now); due && p.Opportunistic {
			facts := advice.Pool{Spare: p.spare(&p.resource), Booking: overbookOpportunistic, CoreShare: 1}
			if p.extra > 0 { // Until gates have timed some work in their slots, costs are as declared, in a core's time.
				facts.CoreShare = max(b.coreShare(p.Name), 1e-3)
			}
			facts.Held = slices.ContainsFunc(b.plans, b.isStopped)
			if b.valued() {
				facts.CostPerHour = p.CostPerHour
			}
			p.demand.Learn(now, facts, b.sampleDemand(b.drawnPool, turn))
			return true
		}
	}
	return false
}

// sampleDemand counts plans as fully grown, since they cannot grow without replicas. The governor's cuts stand.
func (b *Brain) sampleDemand(pool, turn int) (samples []advice.Sample) {
	if b.traffic.idle() {
		return nil
	}
	var attempts []float64
	for _, p := range b.plans {
		attempts = append(attempts, max(b.cutTo(p), leastTolled))
	}
	p := b.pools[pool]
	p.weights = b.market.Weights(pool)
	places, cellCount := map[string]int{}, 0.0
	for _, w := range b.census.Spread(1, p.weights) {
		if w.Cores > 0 {
			places[w.Zone], cellCount = places[w.Zone]+1, cellCount+1
		}
	}
	stageMs := b.market.StageMs(pool)
	turns := ratio(1e3*p.cutoff(b.market.Endpoints()).Seconds(), stageMs)
	for _, z := range b.market.Zones() {
		samples = append(samples, advice.Sample{Zone: z.Name, Rate: z.Rate, Cells: places[z.Name], Turns: turns})
	}
	for width, speedup := range advice.Widths(p.cores/max(cellCount, 1), ratio(stageMs, b.census.CallMs(p.Name))) {
		curves := b.market.Curves(pool, b.unlimited, attempts, turn, speedup)
		for i, s := range samples {
			samples[i].Curves = append(s.Curves, advice.Curve{Curve: curves[s.Zone], Width: width})
		}
	}
	return samples
}

// Demand returns what DrawCurves has learned of one of the service's pools.
func (b *Brain) Demand(name string) *advice.Demand {
	return &b.pools[slices.IndexFunc(b.pools, func(p *pool) bool { return p.Name == name })].demand
}

func (b *Brain) advice() (all []*pb.Advice) {
	for _, p := range b.pools {
		all = append(all, b.Advice(p.Name, &p.demand)...)
	}
	return all
}

// Advice has an entry for each zone with requests or with replicas, and at least one, unless it is too early to say.
func (b *Brain) Advice(pool string, demand *advice.Demand) []*pb.Advice {
	all, known := demand.Advice()
	if !known {
		return nil
	}
	for _, r := range b.reach[pool] {
		i := slices.IndexFunc(all, func(a *pb.Advice) bool { return a.Zone == r.Zone })
		if i < 0 {
			i, all = len(all), append(all, &pb.Advice{Zone: r.Zone})
		}
		all[i].Cores += r.Cores * b.coreShare(pool)
	}
	if len(all) == 0 {
		all = append(all, &pb.Advice{})
	}
	for _, a := range all {
		a.Pool = pool
	}
	return all
}

// needs says where each pool's replicas are wanted.
func (b *Brain) needs(t *pb.Terms) (needs []*cells.Need) {
	if b.market == nil || b.allowed() == 0 {
		return nil
	}
	var rate float64
	for _, z := range b.census.Zones() {
		rate += z.PerSecond()
	}
	allowed := map[string]float64{}
	for zone := range b.limits.Zones {
		allowed[zone] = b.limitIn(zone) / b.limit
	}
	for _, p := range b.pools {
		curve := p.demand.PerRequest()
		wanted := curve.Wanted()
		value := curve.Value(wanted)
		if !(value > 0) {
			continue
		}
		n := &cells.Need{
			Pool: p.Name, Demand: b.census.Spread(ratio(wanted*rate, p.spare(&p.resource)*b.allowed()), p.weights), Delays: b.census.Delays(p.Name),
			Values:    cells.Tabulate(func(fill float64) float64 { return curve.Value(fill*wanted) / value }),
			BytesCost: b.cfg.CrossZoneCostPerGB * b.census.Bytes(p.Name) / 1e9 / (value / wanted), Cutoff: p.cutoff(t.Endpoints),
		}
		n.Allowed, n.Demand = allowed, slices.DeleteFunc(n.Demand, func(w cells.Want) bool { return b.limitIn(w.Zone) == 0 })
		needs = append(needs, n)
	}
	return needs
}

// cutoff is the shortest of the endpoints that use the pool.
func (p *pool) cutoff(endpoints []*pb.EndpointTerms) time.Duration {
	least := time.Hour
	for _, e := range endpoints {
		if p.weights[spelling.Key(e.Name)] > 0 {
			least = min(least, time.Duration(max(e.CutoffUs, 1))*time.Microsecond)
		}
	}
	return least
}
