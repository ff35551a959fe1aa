package policy

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/advice"
	"github.com/lanternfeed/ebb/internal/control/census"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// resource is a pool or a shard: its live gates, and their recent use of core time.
type resource struct {
	gates int
	cores float64

	total, baseline, usable, extra, surplus, stolen float64
	// unreported is for how long no gate has told of its use.
	unreported time.Duration
}

// useKnown is true for gates that take no extra work too, as long as they report.
func (r *resource) useKnown() bool { return r.total > 0 && r.unreported < clientWindow }

func (r *resource) fade(keep float64) {
	r.total, r.baseline, r.usable, r.extra = r.total*keep, r.baseline*keep, r.usable*keep, r.extra*keep
	r.surplus, r.stolen = r.surplus*keep, r.stolen*keep
}

func (r *resource) add(u *pb.GateUse) {
	if u.GetTotal() > 0 {
		r.unreported = 0
	}
	r.total += u.GetTotal()
	r.baseline += u.GetBaseline()
	r.usable += u.GetUsable()
	r.extra += u.GetExtra()
	r.surplus += u.GetSurplus()
	r.stolen += u.GetStolen()
}

// holdsBack reports whether most of the cores' time is idle, and the gates offer little of that.
func (r *resource) holdsBack() bool {
	return r.useKnown() && r.baseline+r.extra < r.total/2 && r.usable < (r.total-r.baseline)/2
}

// spareShare is the part of a core that extra work can use.
func (r *resource) spareShare(prior float64) float64 {
	const priorSeconds = 0.02
	return (r.usable + prior*priorSeconds) / (r.total + priorSeconds)
}

// pool is what the leader knows of one configured pool.
type pool struct {
	config.Pool
	resource
	// latest has only the last moment's use.
	latest     resource
	shards     map[string]*resource // the live ones
	shardNames []string             // sorted

	// surplusShare is the part of the gates' time that was not core time, when this leader or an earlier one last saw them work.
	surplusShare float64

	// skew is how many times its even part of the traffic the fullest zone or shard has, or 0.
	skew float64

	store storeState
	// queued is the part of a store's windows that is room to wait, and not to be served.
	queued float64
	// elapsed is the time that the recent use of a pool with no gates was gathered in.
	elapsed float64

	limiter
	gateTest gateTest
	// Attempts teach nothing before outageEnds.
	outageEnds mono.Time

	booked choose.Ramp // share x overbooking, and x cores if they are reserved
	// The cores that the terms are for. After a loss they stand until graceEnds.
	pricedCores float64
	graceEnds   mono.Time
	// portions is what each of the census's zones could reach at the latest prices, if that is known.
	portions map[string]census.Portion
	demand   advice.Demand
	held     heldTimes
	// movedHere is the part of extra that learnMoves counts.
	movedHere float64
	// weights is how much of the pool a request of each endpoint could use.
	weights map[string]float64
}

func newPool(now mono.Time, c config.Pool) *pool {
	return &pool{Pool: c, limiter: limiter{share: firstShare(c), moved: now}, gateTest: gateTest{doubtEnds: now}, outageEnds: math.MinInt64, graceEnds: math.MinInt64}
}

func firstShare(c config.Pool) float64 {
	if c.Opportunistic || c.Store { // A store's windows start from nothing by themselves.
		return firstShareOpportunistic
	}
	return firstShareReserved
}

func (p *pool) adopt(c config.Pool) bool {
	same := c.Name == p.Name && c.Opportunistic == p.Opportunistic && c.Store == p.Store && c.Local == p.Local
	if same {
		p.Pool = c
	}
	return same
}

// count finds the pool's gates among all that are live. It reports whether
// prices should follow at once.
func (p *pool) count(now mono.Time, gates []Gate) (changed bool) {
	if !p.Gated() {
		p.cores = 1 // Clients watch this for losses. The pool's real size is in what spare returns.
		return false
	}
	before, shards := p.cores, make(map[string]*resource, len(p.shards))
	p.gates, p.cores = 0, 0
	for _, g := range gates {
		if !g.serves(&p.Pool) || g.Cores <= 0 {
			continue
		}
		p.gates += 1 + g.Others
		p.cores += float64(g.Cores)
		if !p.Sharded || shards[g.Shard] == nil && len(shards) >= meter.MaxShards {
			continue
		}
		if shards[g.Shard] == nil {
			s := &resource{}
			if old := p.shards[g.Shard]; old != nil {
				*s = *old
				s.gates, s.cores = 0, 0
			}
			shards[g.Shard] = s
		}
		shards[g.Shard].gates += 1 + g.Others
		shards[g.Shard].cores += float64(g.Cores)
	}
	changed = len(shards) != len(p.shards) || p.cores > p.pricedCores*(1+capacityChange)
	if least := p.pricedCores * (1 - capacityChange); p.cores < before && p.cores < least {
		if p.outageEnds = now.Add(outageShadow); before >= least && !p.Sharded {
			p.graceEnds = now.Add(lossGrace)
		}
	}
	p.shards, p.shardNames = shards, slices.Sorted(maps.Keys(shards))
	return changed
}

// coresToPrice is the live cores, except just after a loss. Clients have had the
// news by then, and have raised the price themselves.
func (p *pool) coresToPrice(now mono.Time) float64 {
	if now < p.graceEnds {
		return max(p.cores, p.pricedCores)
	}
	return p.cores
}

// learn takes a step's report of the pool, which may be nil.
func (p *pool) learn(elapsed time.Duration, r *pb.PoolReport) {
	p.unreported += elapsed
	for _, s := range p.shards {
		s.unreported += elapsed
	}
	if r == nil && p.Gated() {
		return
	}
	keep := fade(elapsed, spareMemory)
	p.elapsed = p.elapsed*keep + elapsed.Seconds()
	p.fade(keep)
	p.add(r.GetGates().GetUse())
	p.held.learn(keep, r.GetGates().GetUse().GetHeld())
	if r.GetGates().GetUse().GetTotal() > 0 && p.extra > 0 {
		p.surplusShare = ratio(p.surplus, p.total)
	}
	p.latest.fade(fade(elapsed, step))
	p.latest.add(r.GetGates().GetUse())
	for _, s := range p.shards {
		s.fade(keep)
	}
	for _, use := range r.GetShards() {
		if s := p.shards[use.Name]; s != nil {
			s.add(use.Use)
		}
	}
}

// spare returns the spare share of a core of the pool, or of one of its shards. For a local
// pool it is all the front ends' spare cores, and for a store, the plans that may be in flight.
func (p *pool) spare(r *resource) float64 {
	switch {
	case p.Store:
		return max(ratio(p.store.limit+growingRoom*p.store.windows, p.elapsed), growingRoom)
	case p.Local:
		return ratio(p.usable, p.elapsed)
	}
	prior := priorSpareReserved
	if p.Opportunistic {
		prior = priorSpareOpportunistic
	}
	if r != &p.resource {
		prior = p.spareShare(prior)
	}
	return r.spareShare(prior)
}

// booking is the multiple of spare capacity that prices aim at once any ramp is over.
func (p *pool) booking(limit float64) float64 {
	booking := p.share * overbookReserved
	switch {
	case p.Store: // Its share also shortens how long a read may take.
		booking = p.share * overbookStore
	case p.Opportunistic:
		booking = p.share * overbookOpportunistic
	case p.Sharded:
		booking = p.share * overbookSharded
	}
	if limit < 1 {
		return min(booking, limit*(1-p.queued))
	}
	return booking
}

// ramp heads r for target, and returns where it will be midway to the next step.
func ramp(r *choose.Ramp, now mono.Time, target float64, over time.Duration, jump bool) float64 {
	if jump {
		r.Jump(target)
	}
	r.Set(now, target, over)
	return r.At(now.Add(step / 2))
}

// capState is what the leader knows of one cap.
type capState struct {
	config.Cap
	booked  choose.Ramp
	seconds float64
	// Recent draws: those that plans declared to dispatchers, and those of the calls that reached gates.
	declared, atGates capDraws
}

type capDraws struct{ wanted, got float64 }

func newCap(c config.Cap) *capState { return &capState{Cap: c} }

func (c *capState) adopt(next config.Cap) bool {
	same := spelling.Same(next.Name, c.Name)
	if same {
		c.Cap = next
	}
	return same
}

func (c *capState) learn(elapsed time.Duration, r *pb.Report) {
	keep := fade(elapsed, statusMemory)
	c.seconds = c.seconds*keep + elapsed.Seconds()
	c.declared.add(keep, c.Name, r.GetDraws())
	c.atGates.add(keep, c.Name, nil)
	for _, p := range r.GetPools() {
		c.atGates.add(1, c.Name, p.Gates.GetDraws())
	}
}

func (d *capDraws) add(keep float64, name string, draws []*pb.CapDraw) {
	d.wanted, d.got = d.wanted*keep, d.got*keep
	for _, more := range draws {
		if more.Cap == name {
			d.wanted, d.got = d.wanted+more.Wanted, d.got+more.Got
		}
	}
}

// used and wanted are per second. Most draws are seen both at admission and at a gate, so the two counts are not added.
func (c *capState) used() float64 { return ratio(max(c.declared.got, c.atGates.got), c.seconds) }
func (c *capState) wanted() float64 {
	return ratio(max(c.declared.wanted, c.atGates.wanted), c.seconds)
}
