// Package policy is the leader's decisions: budgets, cutoffs, values, and the
// prices that restate them for the capacity that exists now.
//
// A [Brain] is a state machine. Reports and commands go in, [Output] comes out,
// and time and randomness are passed in. Prices are computed afresh from
// offered demand, never adjusted by their own effect, so they cannot oscillate.
package policy

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/control/census"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/market"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/tail"
	"github.com/lanternfeed/ebb/internal/control/trial"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Gate is a live gate, or several of one pool and shard together.
type Gate struct {
	Pool, Shard string
	Cores       int
	// Others is how many gates besides the first those cores belong to.
	Others int
}

// serves reports whether the gate can be given a pool's work. Dispatchers look for an unsharded pool's gates among those that give no shard.
func (g Gate) serves(p *config.Pool) bool {
	return g.Pool == p.Name && p.Gated() && (p.Sharded || g.Shard == "")
}

// Budget is what a pool's gates may do.
type Budget struct {
	// Share is of spare CPU, the operator's limit included. Zero means stop.
	Share         float64
	Opportunistic bool
}

// Output is the policy as it stands. The caller must not change it.
type Output struct {
	// Terms is never nil, and is the same pointer until it changes.
	Terms *pb.Terms
	// Cut is set once when Terms allow much less than the last did, and should
	// reach clients without waiting for their renewals.
	Cut bool
	// Pools has every configured pool. A gate of any other may do no extra work.
	Pools map[string]Budget
	// Caps is each cap's total per second.
	Caps map[string]float64
	// Needs is the demand for each pool of replicas, as far as it is known.
	Needs []*cells.Need
	// Uses has what the service wants of each pool and cap, if it shares any and has prices.
	Uses map[Shared]map[cells.Site]Use
	// Restrained is set once when a plan has got a lasting cut, which should be saved at once.
	Restrained bool
	// Step, if not nil, is what the governor has just been told.
	Step *governor.ServiceStep
	// Save, if not nil, is the state to hand to a successor.
	Save *pb.PolicyState
}

// Brain is one leader's policy. It is not safe for concurrent use.
type Brain struct {
	cfg     *config.Config
	limit   float64
	stopped bool
	limits  Limits
	portion Portion

	inbox     *meter.Merger
	gates     []Gate
	reach     map[string][]cells.Reach
	census    census.Census
	traffic   traffic
	readers   storeReaders
	endpoints map[string]*tail.Tail
	// excluded has the endpoints' excluded requests. They need no cutoff, but a store must protect them.
	excluded  map[string]*tail.Tail
	spellings otherSpellings
	values    values
	clock     leaseClock
	scope     *governor.Scope
	trial     *trial.Runner
	// verdicts are the trial's, as of its latest schedule.
	verdicts  []*pb.CutStatus
	usualLoss usualLoss
	// forOthers is what holds the plans back for their harm to other services.
	forOthers governor.Held
	// cellCuts has what clients told of their cells' cuts in each of the last few steps.
	cellCuts [][]*pb.CutStatus
	// In the order of the configuration.
	pools []*pool
	caps  []*capState
	plans []*plan

	accounts  accounts
	drawnPool int // the last that Survey looked at
	// unlimited is the supply that the latest market would have had with no limit and no stopped zone.
	unlimited []market.Zone

	market      *market.Market // the latest; nil until there is a sample
	handover    *handover
	out         Output
	held        heldCutoffs
	serialsFrom uint64

	learnedAt, pricedAt, savedAt, tickAt mono.Time
	// resumedAt is when supply has ramped up again after the last stop.
	resumedAt mono.Time
	// stale asks for new terms as soon as may be, and urgent for them to be pushed.
	stale, urgent bool
}

// New starts a leader. saved is the last state that a predecessor gave out, or
// nil. The limit and the stop are the caller's to keep, and to set before Advance.
func New(cfg *config.Config, saved *pb.PolicyState, now mono.Time, seed uint64) *Brain {
	random := rand.New(rand.NewPCG(seed, 0))
	b := &Brain{
		limit:     1,
		portion:   Portion{Tokens: 1, Sample: 1},
		inbox:     meter.NewMerger(random.Uint64()),
		traffic:   newTraffic(random.Uint64()),
		endpoints: map[string]*tail.Tail{},
		excluded:  map[string]*tail.Tail{},
		spellings: otherSpellings{},
		values:    values{adopted: map[valueKey]value{}, withdrawn: withdrawals{}},
		scope:     governor.NewScope(reportCovers),
		trial:     trial.ForFleet(seed),
		learnedAt: now, savedAt: now, resumedAt: now,
		tickAt: now.Add(time.Duration(random.Int64N(int64(tick)))),
	}
	if saved.GetFormat() == stateFormat {
		b.accounts = restoreAccounts(saved.Plans)
	}
	b.SetConfig(now, cfg)
	for _, p := range b.plans {
		p.users.Jump(p.Users)
	}
	b.restore(now, saved)
	b.restoreSpellings(now, saved.GetTerms().GetEndpoints())
	return b
}

// ContinueFrom numbers the terms from after serial, for a Brain that replaces another under the same leader.
func (b *Brain) ContinueFrom(serial uint64) { b.serialsFrom = serial }

// SetConfig replaces the configuration. What was learned about a pool, or about
// the same version of a plan, is kept.
func (b *Brain) SetConfig(now mono.Time, cfg *config.Config) {
	if cfg == nil {
		cfg = &config.Config{}
	}
	if b.cfg != nil && cfg.Digest != 0 && cfg.Digest == b.cfg.Digest {
		return
	}
	b.noteLevels()
	b.cfg, b.market = cfg, nil
	b.traffic.configure(cfg.Segments)
	b.values.missingAtRandom = cfg.Measure.MissingAtRandom
	b.pools = reconfigure(b.pools, cfg.Pools, (*pool).adopt, func(c config.Pool) *pool { return newPool(now, c) })
	b.caps = reconfigure(b.caps, cfg.Caps, (*capState).adopt, newCap)
	before := b.plans
	b.plans = reconfigure(b.plans, cfg.Plans, (*plan).adopt, newPlan)
	for _, p := range before {
		if !slices.Contains(b.plans, p) {
			b.shelveCuts(p)
			b.trial.Forget(p.Name)
		}
	}
	for _, p := range b.plans {
		p.account = b.accounts.open(p.Plan)
		p.Name = p.name
		p.reprice(cfg.Pools)
	}
	b.unshelveCuts()
	b.restoreLevels()
	b.Gates(now, b.gates)
	b.command(now, true)
}

// reconfigure returns a state for each of want: an old one that adopts it, or a fresh one.
func reconfigure[S, C any](old []*S, want []C, adopt func(*S, C) bool, fresh func(C) *S) []*S {
	states := make([]*S, len(want))
	for i, c := range want {
		for _, s := range old {
			if adopt(s, c) {
				states[i] = s
			}
		}
		if states[i] == nil {
			states[i] = fresh(c)
		}
	}
	return states
}

// SetLimit limits extra work to a share of each resource's spare capacity. 1 lifts the limit.
func (b *Brain) SetLimit(now mono.Time, limit float64) {
	if !(limit > 0) {
		limit = 0
	}
	if limit = min(limit, 1); limit != b.limit {
		b.command(now, limit < b.limit)
		b.limit = limit
	}
}

// Stop stops all extra work, or lets it resume.
func (b *Brain) Stop(now mono.Time, stopped bool) {
	if stopped != b.stopped {
		b.stopped = stopped
		b.command(now, stopped)
	}
}

// command makes the very next Advance reflect an operator's change.
func (b *Brain) command(now mono.Time, cut bool) {
	b.stale, b.urgent, b.pricedAt = true, b.urgent || cut, now.Add(-repriceGap)
	b.trial.Reconsider()
}

// Report takes a merged report, which the caller must not change afterwards.
func (b *Brain) Report(now mono.Time, r *pb.Report) {
	names := b.learnTails(now, r.GetClients())
	b.inbox.Add(respelt(r, names))
	b.trial.Hear(r.GetClients())
}

// Gates takes the whole list of live gates. It keeps the slice.
func (b *Brain) Gates(now mono.Time, gates []Gate) {
	b.gates = gates
	for _, p := range b.pools {
		b.stale = p.count(now, gates) || b.stale
	}
}

// Estimates takes the ledger's latest. They reach the next prices, except that a
// plan that was withdrawn for harm comes back only at a tick.
func (b *Brain) Estimates(_ mono.Time, e *pb.Estimates) {
	if guarded := b.values.withdrawn.guard(b.cfg, e.GetGuardrails()); b.values.offer(e) || guarded {
		b.stale = true
	}
}

// Advance does whatever is due. It is cheap when nothing is, and should be
// called after every input and at least every 100 ms.
func (b *Brain) Advance(now mono.Time) Output {
	b.out.Step, b.out.Restrained = nil, false
	if elapsed := now.Sub(b.learnedAt); elapsed >= step {
		b.learn(now, elapsed)
		b.learnedAt, b.stale = now, true
	}
	b.runTrial(now)
	if now >= b.tickAt {
		b.values.adopt()
		b.tickAt = now.Add(tick)
	}
	b.out.Cut, b.out.Save = false, nil
	if b.stale && now.Sub(b.pricedAt) >= repriceGap {
		b.publish(now)
	}
	if b.handover == nil && now.Sub(b.savedAt) >= saveEvery {
		b.out.Save, b.savedAt = b.save(now), now
	}
	return b.out
}

// learn folds in the reports of the last step.
func (b *Brain) learn(now mono.Time, elapsed time.Duration) {
	r := b.inbox.Drain()
	b.traffic.learn(now, elapsed, r.GetClients())
	b.census.Learn(elapsed, r)
	b.learnReaders(now, elapsed, r)
	for _, p := range b.pools {
		p.learn(elapsed, named(r.GetPools(), p.Name))
		b.learnMoves(p, elapsed, named(r.GetPools(), p.Name))
		if p.Store {
			b.learnStore(elapsed, p, r)
		}
	}
	for _, p := range b.pools {
		p.learnQueued()
	}
	b.usualLoss.learn(elapsed, b.stolen())
	b.limitHarm(now, elapsed, r)
	b.govern(elapsed, r.GetClients())
	for _, c := range b.caps {
		c.learn(elapsed, r)
	}
	for i, p := range b.plans {
		b.learnCosts(i, elapsed, r)
		b.spend(p, elapsed, r)
		b.chargeLimit(p, elapsed, p.learnUse(elapsed, r))
		p.learnChances(elapsed, r.GetClients(), b.inOutage(now, p))
	}
}

// inOutage reports whether one of a plan's pools has just lost capacity.
func (b *Brain) inOutage(now mono.Time, p *plan) bool {
	for _, pool := range b.pools {
		if now < pool.outageEnds && p.runsOn(pool.Name) {
			return true
		}
	}
	return false
}

func (b *Brain) publish(now mono.Time) {
	terms := b.inherited(now)
	// A first cutoff need not wait for clients' renewals: prices bring the work in gradually.
	b.urgent = b.urgent || len(terms.GetEndpoints()) > 0 && b.out.Terms != nil && len(b.out.Terms.Endpoints) == 0 && !b.handover.recent
	if terms == nil {
		terms = b.price(now)
		b.out.Needs = b.needs(terms)
	}
	old := b.out.Terms
	if terms != old {
		b.out.Restrained = b.out.Restrained || beginsRest(terms.Cuts, old.GetCuts()) || beginsRest(terms.CellCuts, old.GetCellCuts())
		terms.Serial = max(old.GetSerial(), b.serialsFrom) + 1
		b.out.Terms, b.out.Cut = terms, b.urgent || b.held.farAbove(terms.Endpoints)
		b.held.add(terms.Endpoints, b.out.Cut)
	}
	b.out.Pools, b.out.Caps = map[string]Budget{}, map[string]float64{}
	for _, p := range b.pools {
		b.out.Pools[p.Name] = Budget{Share: min(p.share, b.allowed()), Opportunistic: p.Opportunistic}
	}
	for _, c := range b.caps {
		b.out.Caps[c.Name] = c.PerSecond
	}
	b.stale, b.urgent, b.pricedAt = false, false, now
}

// allowed is the operator's bound on every share.
func (b *Brain) allowed() float64 {
	if b.stopped {
		return 0
	}
	return b.limit
}

// fade is the share of evidence with the given memory that is left after elapsed.
func fade(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}

// ratio is a/b, or 0 where there is nothing to divide by.
func ratio(a, b float64) float64 {
	if b > 1e-12 {
		return a / b
	}
	return 0
}

func millis(d time.Duration) float64 { return d.Seconds() * 1e3 }
