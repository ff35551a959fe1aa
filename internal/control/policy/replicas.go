package policy

import (
	"cmp"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/market"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Survey samples the demand for one pool of replicas. Output.Needs and the advice rest on it.
type Survey struct {
	demand *advice.Demand
	at     mono.Time
	pool   advice.Pool
	turn   int
	// forecast is nil if there are no requests.
	forecast *market.Forecast
	layout   advice.Layout
	samples  []advice.Sample
}

// Survey returns one that is due, or nil.
// A stop leaves the advice as it was, since replicas are slow to come back. It ignores limits, which more replicas would only undo.
func (b *Brain) Survey(now mono.Time) *Survey {
	if b.allowed() == 0 || now < b.resumedAt || b.market == nil && !b.traffic.idle() {
		return nil
	}
	for range b.pools {
		b.drawnPool = (b.drawnPool + 1) % len(b.pools)
		p := b.pools[b.drawnPool]
		if due, turn := p.demand.Due(now); due && p.Opportunistic {
			s := &Survey{demand: &p.demand, at: now, pool: b.facts(p), turn: turn}
			if !b.traffic.idle() {
				s.forecast, s.layout = b.forecast(b.drawnPool, turn)
			}
			return s
		}
	}
	return nil
}

// Draw does the work, which takes as long as several pricings. The Brain may be in use meanwhile.
func (s *Survey) Draw() {
	if s.forecast != nil {
		s.samples = s.demand.Draw(s.forecast, s.pool, s.layout, s.turn)
	}
}

// Learn gives the Brain what has been drawn, and counts as a use of it.
func (s *Survey) Learn() { s.demand.Learn(s.at, s.pool, s.samples) }

// Idle reports whether no request has been heard of for a while.
func (b *Brain) Idle() bool { return b.traffic.idle() }

func (b *Brain) facts(p *pool) advice.Pool {
	facts := advice.Pool{Spare: p.spare(&p.resource), Booking: overbookOpportunistic, CoreShare: 1}
	if p.extra > 0 { // Until gates have timed some work in their slots, costs are as declared, in a core's time.
		facts.CoreShare = max(b.coreShare(p.Name), 1e-3)
	} else if slices.ContainsFunc(b.plans, func(each *plan) bool { return each.hasLearnedCost(p.Name) }) {
		facts.CoreShare = max(1-p.surplusShare, 1e-3)
	}
	facts.Held = slices.ContainsFunc(b.plans, b.isStopped)
	if b.valued() {
		facts.CostPerHour = p.CostPerHour
	}
	return facts
}

// forecast counts plans as fully grown, since they cannot grow without replicas. The governor's cuts stand.
func (b *Brain) forecast(pool, turn int) (*market.Forecast, advice.Layout) {
	var attempts []float64
	for _, p := range b.plans {
		attempts = append(attempts, max(b.cutTo(p), leastTolled))
	}
	p := b.pools[pool]
	p.weights = b.market.Weights(pool)
	layout := advice.Layout{Slots: p.cores, Cells: map[string]int{}, CallMs: b.census.CallMs(p.Name), Moved: ratio(p.movedHere, p.elapsed)}
	for _, w := range b.census.Spread(1, p.weights) {
		if w.Cores > 0 {
			layout.Cells[w.Zone]++
		}
	}
	return b.market.Forecast(pool, b.unlimited, attempts, b.partners(p), turn), layout
}

// partners returns the other pools of replicas that some plan needs beside this one, by their place, with what a millisecond
// of each costs. They are advised too, so their present size must not hold this one's demand down, or neither would ever grow.
func (b *Brain) partners(of *pool) map[int]float64 {
	prices := map[int]float64{}
	for i, other := range b.pools {
		var needed, standsIn bool
		for _, p := range b.plans {
			for _, s := range p.Stages {
				if p.Mode != pb.PlanMode_PLAN_MODE_OFF && p.runsOn(of.Name) {
					needed = needed || s.Pool == other.Name
					standsIn = standsIn || s.Pool == other.Name && s.Or == of.Name || s.Pool == of.Name && s.Or == other.Name
				}
			}
		}
		if facts := b.facts(other); other != of && other.Opportunistic && needed && !standsIn {
			prices[i] = ratio(facts.CostPerHour*facts.CoreShare, facts.Spare*millis(time.Hour))
		}
	}
	return prices
}

// learnMoves counts the work that came to a pool to be in time, and not for its price.
func (b *Brain) learnMoves(to *pool, elapsed time.Duration, r *pb.PoolReport) {
	to.movedHere *= fade(elapsed, spareMemory)
	pools := b.out.Terms.GetPools()
	for _, w := range r.GetGates().GetStages() {
		if s := named(named(b.out.Terms.GetPlans(), w.Plan).GetStages(), w.Stage); s.GetOr() == to.Name {
			if own := named(pools, s.Pool); !own.GetClosed() && own.GetPrice() <= named(pools, to.Name).GetPrice() {
				to.movedHere += w.Seconds + w.LostSeconds
			}
		}
	}
}

// Demands returns what surveys have learned, by pool. Only they change it, and pricing reads nothing that a Join writes.
func (b *Brain) Demands() map[string]*advice.Demand {
	all := map[string]*advice.Demand{}
	for _, p := range b.pools {
		all[p.Name] = &p.demand
	}
	return all
}

func (b *Brain) advice() (all []*pb.Advice) {
	for _, p := range b.pools {
		if own, known := p.demand.Advice(); known {
			all = append(all, b.WithCores(p.Name, own)...)
		}
	}
	return all
}

// WithCores completes the advice on a pool. It then has an entry for each zone with requests or with replicas, and at least one.
func (b *Brain) WithCores(pool string, all []*pb.Advice) []*pb.Advice {
	for _, r := range b.reach[pool] {
		i := slices.IndexFunc(all, func(a *pb.Advice) bool { return a.Zone == r.Zone })
		if i < 0 {
			i, all = len(all), append(all, &pb.Advice{Zone: r.Zone})
		}
		all[i].Cores += r.Cores * cmp.Or(b.census.CoreShare(pool, r), b.coreShare(pool))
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
	if b.market == nil || b.allowed() == 0 || b.traffic.wantsNothing() {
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
		for i, w := range n.Demand {
			n.Demand[i].Place = w.Hosted()
		}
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
