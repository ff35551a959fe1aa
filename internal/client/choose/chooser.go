package choose

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/harm"
)

// Chooser decides for one client. Renew, Capacity and SetClock must not be
// called concurrently with each other. Decide may be called from anywhere.
type Chooser struct {
	view atomic.Pointer[view]
	cell atomic.Pointer[cellView]

	dice dice
	news map[string]*poolNews
}

// view is everything that Decide reads. It is replaced, never changed.
type view struct {
	terms   *Compiled
	expires mono.Time
	lease   Ramp       // the share of requests that may be considered
	pools   []poolNews // in the order of the terms
	settled mono.Time  // the latest of the pools'
	// staleUntil is when the terms are trusted again after a missed renewal, or zero.
	staleUntil mono.Time
	// believed holds until further news. If whole, it is the terms' own, and no shard is lost.
	believed Prices
	whole    bool
	ceilings *ceilings
	tails    ownTails
	cuts     cuts // the leader's
	trial    harm.Schedule
	// noCell stands in for a dispatcher's terms. It has the cuts of all cells, since the client may be in any.
	noCell cellView
	// The lease's clock read unixMs at unixAt.
	unixMs int64
	unixAt mono.Time
}

// poolNews is what a client knows of a pool beyond its terms.
type poolNews struct {
	told       bool // cores and lostShards are set
	cores      float64
	lostShards []string // sorted

	// Until settled, requests choose as though the pool still cost formerPrice.
	settled     mono.Time
	formerPrice float64
	formerCores float64
	// wholeCores is what the pool had before the loss.
	wholeCores float64
}

// NewChooser returns a Chooser with no lease, which allows nothing.
func NewChooser(seed uint64) *Chooser {
	c := &Chooser{dice: dice(seed), news: map[string]*poolNews{}}
	c.view.Store(&view{settled: math.MinInt64})
	return c
}

// Renew installs terms that hold until expires. The leader ramps its own raises
// and clients renew at their own phases, so terms apply as they stand. A lease
// that had faded or lapsed is phased in again.
func (c *Chooser) Renew(now mono.Time, terms *Compiled, expires mono.Time) {
	old := c.view.Load()
	v := *old
	v.terms, v.expires, v.trial = terms, expires, scheduleOf(terms.terms.Trial)
	if old.terms != nil && old.expires.Sub(now) < staleLeft {
		v.staleUntil = now.Add(staleAfter)
	}
	if share := old.share(now); share < 1 && (share < old.lease.At(now) || old.lease.to == 0) {
		start := now
		if share == 0 {
			start = now.Add(time.Duration(unit(c.dice.next()) * float64(rampPhase)))
		}
		v.lease.Jump(share)
		v.lease.Set(start, 1, leaseRamp)
	}
	v.ceilings, v.tails = old.ceilings.renew(now, terms), old.tails.renew(terms)
	v.cuts, v.noCell.cuts = old.cuts.renew(terms.terms.Cuts), old.noCell.cuts.renew(terms.terms.CellCuts)
	c.publish(now, old, &v)
}

// Capacity is news of a pool: its live cores in all, or 0 if this client can
// reach none, and the shards that have no live gate. It applies at once.
// Nothing here ever allows more than the terms do.
func (c *Chooser) Capacity(now mono.Time, pool string, cores float64, lostShards ...string) {
	old := c.view.Load()
	n := c.newsOf(pool)
	n.told, n.cores, n.lostShards = true, cores, slices.Sorted(slices.Values(lostShards))
	v := *old
	c.publish(now, old, &v)
}

// SetClock gives the lease's clock, in Unix milliseconds, which stamps assignments and numbers the trials' slices.
func (c *Chooser) SetClock(now mono.Time, unixMs int64) {
	v := *c.view.Load()
	v.unixMs, v.unixAt = unixMs, now
	c.view.Store(&v)
}

func (c *Chooser) newsOf(pool string) *poolNews {
	if c.news[pool] == nil {
		c.news[pool] = &poolNews{settled: math.MinInt64}
	}
	return c.news[pool]
}

func (c *Chooser) publish(now mono.Time, old, v *view) {
	if v.terms != nil {
		v.pools = make([]poolNews, len(v.terms.pools))
		v.believed, v.whole = v.terms.prices, true
		for i, p := range v.terms.pools {
			if p.gateless {
				delete(c.news, p.Name)
			}
			n := c.newsOf(p.Name)
			if old.terms != nil {
				if j := old.terms.poolIndex(p.Name); j >= 0 {
					n.noteLoss(now, p, old.terms.pools[j], &old.pools[j])
				}
			}
			v.pools[i], v.settled = *n, max(v.settled, n.settled)
			v.believed.Pools[i] = n.price(p)
			v.whole = v.whole && v.believed.Pools[i] == v.terms.prices.Pools[i] && len(n.lostShards) == 0
		}
	}
	c.view.Store(v)
}

// noteLoss holds substitution back if the pool has shrunk, whether the news or
// the terms said so first. Further losses extend the hold only if they are large,
// so that a fleet in which some host is always flapping does settle.
func (n *poolNews) noteLoss(now mono.Time, p, was pool, knew *poolNews) {
	cores, before := n.live(p), knew.live(was)
	if cores >= before*(1-lossShare) && len(n.lostShards) <= len(knew.lostShards) {
		return
	}
	switch {
	case now >= n.settled:
		n.formerPrice, n.wholeCores = knew.price(was), before
	case cores > n.formerCores/2:
		return
	}
	n.settled, n.formerCores = now.Add(substituteAfter+substituteRamp), cores
}

func (n *poolNews) live(p pool) float64 {
	switch {
	case p.Closed:
		return 0
	case n.told:
		return min(n.cores, p.Cores)
	}
	return p.Cores
}

func (n *poolNews) hasLost(shard string) bool {
	if len(n.lostShards) == 0 {
		return false
	}
	_, lost := slices.BinarySearch(n.lostShards, shard)
	return lost
}

// price is the pool's price for the cores that this client believes in.
func (n *poolNews) price(p pool) float64 {
	if !n.told {
		return p.priceAt(1)
	}
	if n.cores <= 0 {
		return math.Inf(1)
	}
	return p.priceAt(n.cores / p.Cores)
}

// share is the part of requests that the lease allows extra work for.
func (v *view) share(now mono.Time) float64 {
	if v.terms == nil || now >= v.expires {
		return 0
	}
	share := v.lease.At(now)
	if left := v.expires.Sub(now) - fadeMargin; left < fadeTime {
		share = min(share, max(0, float64(left)/float64(fadeTime)))
	}
	return share
}
