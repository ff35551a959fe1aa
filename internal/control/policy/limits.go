package policy

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/control/cells"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Limits are an operator's, as shares of spare capacity, by the spelling.Key of a plan or a zone. A stop is a limit of 0.
type Limits struct {
	Plans, Zones map[string]float64
	StoppedZones []string
}

// SetLimits replaces the limits on single plans and zones. It keeps the maps.
func (b *Brain) SetLimits(now mono.Time, l Limits) {
	b.limits = l
	b.command(now, true)
}

// limited reports whether an operator holds back any zone's supply.
func (b *Brain) limited() bool {
	for _, limit := range b.limits.Zones {
		if limit < 1 {
			return true
		}
	}
	return b.limit < 1
}

func (b *Brain) limitIn(zone string) float64 { return min(orWhole(b.limits.Zones, zone), b.limit) }

// zoneAllows is what the zones' limits leave of the supply that a zone's requests get from a site. The lower of the two holds.
func (b *Brain) zoneAllows(p *pool, zone string, at cells.Site) float64 {
	return ratio(p.booking(min(b.limitIn(zone), b.limitIn(at.Zone))), p.booking(b.limit))
}

// liftsLimit undoes the limit on all zones.
func (b *Brain) liftsLimit(p *pool, _ string, _ cells.Site) float64 {
	return ratio(p.booking(1), p.booking(b.limit))
}

func (b *Brain) isStopped(p *plan) bool { return orWhole(b.limits.Plans, spelling.Key(p.Name)) == 0 }

// strictestZone returns the zone with the lowest limit, of the requests' own and those of the gates that they reach.
func (b *Brain) strictestZone(p *pool, zone string) string {
	for _, l := range p.portions[zone].Lots {
		if b.limitIn(l.Zone) < b.limitIn(zone) {
			zone = l.Zone
		}
	}
	return zone
}

func (b *Brain) zoneCause(zone string) cause {
	if slices.Contains(b.limits.StoppedZones, zone) {
		return cause{"stop", zone, "An operator has stopped extra work in this zone. `ebb resume --zone %s` lifts that."}
	}
	return cause{"limit", zone, fmt.Sprintf("An operator has limited extra work in this zone to %.3g%% of spare capacity. `ebb limit 100%% --zone %%s` lifts that.", 100*b.limitIn(zone))}
}

// learnQueued compares a store's usual reads with those that met full windows. If the windows were always full, all would
// be so slow. So a limit, which keeps reads quick, would otherwise be a share of more turns than the store could ever give.
func (p *pool) learnQueued() {
	if s := &p.store; s.p99 > 0 {
		p.queued = 1 - ratio(s.median.Seconds(), max(s.p99, s.fullRead).Seconds())
	}
}

// limitedTo is the most attempts a second that keep a plan within the operator's limit on it, in each of its pools.
// A toll admits a share of requests, and new terms come too late for a burst. So a lull gets the share that its next burst can have.
func (b *Brain) limitedTo(p *plan) float64 {
	most := math.Inf(1)
	limit, limited := b.limits.Plans[spelling.Key(p.Name)]
	if !limited {
		return most
	}
	size := b.market.MeanSize(slices.Index(b.plans, p))
	for _, on := range b.pools {
		costMs := b.mostIn(on, p, func(stage int) float64 { return p.attemptMs(stage, size) })
		if costMs == 0 {
			continue
		}
		cores := limit*on.evenSpare() - p.use.overdraft[on.Name]/payBackIn.Seconds()
		if p.Mode == pb.PlanMode_PLAN_MODE_LIVE {
			cores /= 1 + exploreAllowance // Exploration comes on top.
		}
		most = min(most, max(ratio(1e3*cores, costMs), 1e-9))
	}
	return most * p.crest.lull()
}

// learnSkews takes each pool's supply.
func (b *Brain) learnSkews(whole []float64) {
	zones := b.zones(whole)
	var rate float64
	for _, z := range zones {
		rate += z.Rate
	}
	for i, p := range b.pools {
		p.skew = 0
		for _, z := range zones {
			fullest := 1.0
			for _, s := range z.Shards[i] {
				fullest = max(fullest, ratio(s.Traffic, s.Capacity))
			}
			p.skew = max(p.skew, fullest*ratio(ratio(z.Rate, rate), ratio(z.Pools[i], whole[i])))
		}
	}
}

// evenSpare is the pool's spare cores, as if all were as short as its fullest zone or shard. A toll admits the same share of requests everywhere.
func (p *pool) evenSpare() float64 {
	return p.cores * p.spare(&p.resource) * (1 - p.queued) / max(p.skew/evenSkew, 1)
}

// mostIn adds up the stages of a plan that may run in a pool. Dispatchers know of no limit, so all of a stage's work may go
// to either of its pools, unless only the other has room.
func (b *Brain) mostIn(on *pool, p *plan, of func(stage int) float64) (sum float64) {
	for j, s := range p.Stages {
		names := func(other *pool) bool { return other.Name == s.Pool || other.Name == s.Or }
		if names(on) && (on.evenSpare() > 0 || !slices.ContainsFunc(b.pools, func(other *pool) bool { return names(other) && other.evenSpare() > 0 })) {
			sum += of(j)
		}
	}
	return sum
}

// chargeLimit sets a step's CPU time of each stage against the plan's limit. Time that is left unused is not saved up.
func (b *Brain) chargeLimit(p *plan, elapsed time.Duration, seconds [config.MaxStages]float64) {
	limit, u := orWhole(b.limits.Plans, spelling.Key(p.Name)), &p.use
	if limit != u.limit || limit == 1 || u.overdraft == nil {
		u.limit, u.limitedFor, u.overdraft = limit, 0, map[string]float64{}
		return
	}
	if u.limitedFor += elapsed; u.limitedFor <= reportCovers { // Reports still tell of work from before the limit.
		return
	}
	for _, on := range b.pools {
		used, cores := b.mostIn(on, p, func(stage int) float64 { return seconds[stage] }), limit*on.evenSpare()
		u.overdraft[on.Name] = min(max(u.overdraft[on.Name]+used-cores*elapsed.Seconds(), 0), cores*longestUseMemory.Seconds())
	}
}
