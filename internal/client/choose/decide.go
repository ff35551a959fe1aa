package choose

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/harm"
	"github.com/lanternfeed/ebb/internal/value/token"
)

// Decide picks at most one plan for a request. It takes no lock, allocates
// nothing, and depends only on its arguments and the latest snapshot.
func (c *Chooser) Decide(now mono.Time, in *Input, rnd uint64) (d Decision) {
	c.decide(now, in, rnd, nil, &d)
	return d
}

// Switch is Instead for a plan that was admitted, and then dropped. Its held-out requests
// never learn that they would have been, so the token names both draws.
func (c *Chooser) Switch(now mono.Time, in *Input, rnd uint64, first *Decision) Decision {
	d := c.second(now, in, rnd, first, true)
	if d.Plan == nil && d.Reason != Holdout {
		d.Reason = Late
	}
	return d
}

// Instead decides for a request whose first plan could not be booked. It may turn
// only to plans that run wholly on replicas, so this never moves load onto
// reserved hosts. No work has started, and the coin is tossed afresh.
func (c *Chooser) Instead(now mono.Time, in *Input, rnd uint64, first *Decision) Decision {
	return c.second(now, in, rnd, first, first.wholeChance)
}

func (c *Chooser) second(now mono.Time, in *Input, rnd uint64, first *Decision, namesBoth bool) (d Decision) {
	if c.decide(now, in, rnd, first, &d); namesBoth {
		d.Assignment = d.Assignment.After(&first.Assignment)
	}
	d.Trial = Trial{first.Trial.UnixMs, [2]Claim{first.Trial.Won[0], d.Trial.Won[0]}}
	if first.Plan != nil {
		d.Passed, d.PassedClass = first.Plan, first.Class
	}
	if d.Plan == nil && d.Reason != Holdout {
		d.Reason, d.About = Refused, first.Book.Name
		if slices.ContainsFunc(first.Book.Stages, func(st Stage) bool { return st.Sharded }) {
			d.Reason = ShardBusy
		}
	}
	return d
}

// fewPlans is enough for most configurations, which are spared clearing room for MaxPlans.
const fewPlans = 4

func (c *Chooser) decide(now mono.Time, in *Input, rnd uint64, first, d *Decision) {
	v := c.view.Load()
	if d.Terms = v.terms; v.terms == nil {
		return
	}
	var r round
	r.view, r.now, r.dice, r.second = v, now, dice(rnd), first != nil
	r.cell = c.cellAt(now)
	d.Cell, d.Trial.UnixMs = r.cell.terms, v.clockMs(now)
	if len(v.terms.plans) <= fewPlans {
		r.bid.Options = make([]Option, fewPlans)
	} else {
		r.bid.Options = make([]Option, MaxPlans)
	}
	var stale float64
	if v.expires.Sub(now) < staleLeft || now < v.staleUntil {
		stale = staleTrim
	}
	tail, shardTrim := find(&v.tails.index, in.Endpoint), r.price(in.Shard)
	inCell := r.cell.cutoff(in.Endpoint)
	d.watched = inCell.GetWatched()
	trim := max(tail.shardTrim(shardTrim), tail.cut(stale, time.Duration(inCell.GetSafeCutoffUs())*time.Microsecond))
	reason := v.terms.weigh(in, in.Cohort(r.dice.next()), trim, r.dice.next(), &r.bid)
	if e := r.bid.endpoint; e != nil && !in.Exclude {
		d.SafeCutoff, d.tail, d.size = time.Duration(e.SafeCutoffUs)*time.Microsecond, tail, r.bid.Size
		d.inTail, d.quickShard = tail.times.freshCount.Load() < countsPerRenewal, shardTrim >= 1
	}
	share := v.share(now)
	switch {
	case v.terms.terms.Stopped:
		d.Reason = Stopped
		return
	case now >= v.expires:
		return
	case reason != Chosen:
		d.Reason = reason
		v.ceilings.admit(r.bid.Segment, -1) // A ceiling is a share of all of a segment's requests.
	case in.Barred:
		d.Reason = Quiet
	case !r.dice.roll(share):
		if d.Reason = Ramping; share < v.lease.At(now) {
			d.Reason = NoLease
		}
	case first == nil && !r.dice.roll(in.Stalls.share(now, r.bid.cutoff)):
		d.Reason = Starved
	case first == nil && (in.Full && !d.NeedsRoom() || in.Crowded > 0 && d.NeedsRoom() && r.dice.roll(in.Crowded)):
		d.Reason = Crowded
	case r.dice.roll(r.bid.segment.Skip):
		d.Reason = Ceiling
	default:
		if first != nil {
			r.bid.Plans &= v.terms.secondChoices(&first.Assignment)
		}
		r.closeFanOuts(in.Shards)
		if r.assign(d, in.Endpoint); in.Partial && d.NeedsRoom() {
			left := max(r.bid.cutoff/cutoffPerAllowance-in.HeldBefore, 1)
			d.MaxWait = min(cmp.Or(d.MaxWait, left), left)
		}
	}
	sampleRate := min(v.terms.terms.SampleRate, 1)
	if d.Reason == Starved {
		sampleRate *= starvedSample
	}
	sampled := r.dice.roll(sampleRate)
	if first != nil { // A request is sampled once, however many choices it makes.
		sampled = first.Assignment.SampleRate > 0
	}
	if d.Reason == Excluded || !sampled {
		d.Assignment = token.Assignment{}
		return
	}
	var level token.Leveler
	for _, h := range in.Hints {
		level.Add(h.Value)
	}
	a := &d.Assignment
	a.Segment, a.Sticky, a.Level = r.bid.segment.Name, d.Reason == UserHoldout, level.Level()
	if m := r.bid.model; m != nil {
		a.Features, a.Level = r.bid.features, m.Outcome(&r.bid.features)
	}
	if a.Unlisted = r.bid.segment == v.terms.others && in.Segment != ""; a.Unlisted && len(in.Segment) <= token.MaxName {
		a.Segment = in.Segment
	}
	a.SampleRate, a.Issued = sampleRate, v.clockMs(now)/1000
}

// secondChoices is the set of plans that may follow first. One token must be able to name both.
func (c *Compiled) secondChoices(first *token.Assignment) uint16 {
	plans := c.elsewhere
	for set := plans; set != 0; set &= set - 1 {
		if i := bits.TrailingZeros16(set); !first.HasRoomFor(c.plans[i].Name, c.plans[i].Version) {
			plans &^= 1 << i
		}
	}
	return plans
}

// round is one decision in the making.
type round struct {
	*view
	cell                *cellView
	now                 mono.Time
	dice                dice
	cellTurn, fleetTurn harm.Turn
	cutPlans            uint16 // which are not explored
	// spentPlans have used up the rate that a cut allows.
	spentPlans uint16
	second     bool // This is the request's second choice.
	bid        Bid
	prices     Prices // set only where they may differ from the terms'
	charges    Charges
}

// price sets what each pool costs this request, and returns its shard's trim of the cutoff.
func (r *round) price(name string) (trim float64) {
	shard := r.terms.shard(name)
	if r.whole && r.now >= r.settled {
		copy(r.charges[:], shard.charges)
		return shard.trim
	}
	r.prices = r.believed
	trim = r.terms.priceShard(shard, &r.prices)
	for _, i := range r.terms.sharded {
		if r.pools[i].hasLost(name) {
			r.prices.Pools[i] = math.Inf(1)
		}
	}
	r.terms.Charge(&r.prices, &r.charges)
	return trim
}

// winner returns the plan that prices give the request, or -1 and the reason.
// Soon after a loss the request picks as if nothing had been lost, and runs
// baseline if it can no longer afford that pick.
func (r *round) winner() (int, Reason) {
	bar := r.bid.segment.Bar
	if r.now < r.settled {
		if pick := r.formerPick(bar); pick >= 0 {
			affords := r.bid.Options[pick].Gain > r.bid.Charged(pick)*r.charges[pick]+bar
			if affords && (!r.terms.plans[pick].elastic || !r.dice.roll(r.relief())) {
				return pick, Chosen
			}
			return -1, NoCapacity
		}
	}
	if best := r.terms.Best(&r.bid, &r.charges, bar); best >= 0 {
		return best, Chosen
	}
	if r.open(r.bid.Plans) == 0 {
		return -1, NoCapacity
	}
	return -1, LowValue
}

// relief is the share of elastic plans to leave out just after replicas are lost. The
// same requests would bring reserved hosts more calls than before: stages that could
// run on either pool all land there, and fewer bookings are refused.
func (r *round) relief() (share float64) {
	for i, p := range r.terms.pools {
		if n := &r.pools[i]; !p.Reserved && r.now < n.settled && n.wholeCores > 0 {
			fade := min(float64(n.settled.Sub(r.now))/float64(substituteRamp), 1)
			share = max(share, lossRelief*fade*(1-n.live(p)/n.wholeCores))
		}
	}
	return share
}

// formerPick is the best plan at the prices before any recent loss. As a loss
// settles, more and more requests see the present price instead.
func (r *round) formerPick(bar float64) int {
	prices := r.prices
	lag := time.Duration(unit(r.dice.next()) * float64(substituteRamp))
	for i := range r.pools {
		if n := &r.pools[i]; r.now.Add(lag) < n.settled && (!r.terms.pools[i].Sharded || math.IsInf(prices.Pools[i], 1)) {
			prices.Pools[i] = min(prices.Pools[i], n.formerPrice)
		}
	}
	var charges Charges
	r.terms.Charge(&prices, &charges)
	return r.terms.Best(&r.bid, &charges, bar)
}

// open returns those of a set of plans whose resources all have capacity.
func (r *round) open(plans uint16) uint16 {
	for set := plans; set != 0; set &= set - 1 {
		if i := bits.TrailingZeros16(set); math.IsInf(r.charges[i], 1) {
			plans &^= 1 << i
		}
	}
	return plans
}

func (r *round) stake(plan int, first *token.Assignment) Stake {
	bar, rest := r.bid.segment.Bar, r.bid
	s := Stake{Charge: r.bid.Charged(plan)*r.charges[plan] + bar}
	rest.Plans &= r.terms.secondChoices(first)
	if second := r.terms.Best(&rest, &r.charges, bar); second >= 0 {
		o := &r.bid.Options[second]
		s.Second = (o.Gain - r.bid.Charged(second)*r.charges[second] - bar) * o.Served
		for _, st := range r.terms.plans[second].Stages {
			s.SecondCost += time.Duration(float64(st.Cost) * r.bid.Charged(second))
		}
	}
	return s
}

func (r *round) attempt(d *Decision, plan int, value float64) {
	p := &r.terms.plans[plan]
	d.Plan, d.Reason, d.About, d.Value = &p.Plan, Chosen, p.Name, value
	d.Class, d.Cutoff, d.Expires = r.bid.Options[plan].Class, r.bid.cutoff, r.expires
	if d.MaxWait = time.Duration(r.bid.endpoint.MaxAddedWaitUs) * time.Microsecond; d.MaxWait > 0 {
		d.Aim = r.bid.Median()/2 + d.MaxWait
	}
}
