package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/advice"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	tooSlowText = "Plan %s takes too long to finish by the cutoff, even on an idle host."
	// A replay that accounts for this much of the shortfall is taken to account for all.
	nearlyAll = 0.7
	// noGain is a share of the requests that want a plan.
	noGain = 0.01
)

// shortTexts are the causes that may stand for too little room or for too little time. Neither prices nor clients can tell which.
var shortTexts = []string{refusedText, lateText, unlikelyText, fullText}

// shortfall sorts those causes into "full" and "too slow", as far as a replay accounts for them, and says what would help.
func (b *Brain) shortfall(i int, recent *recentEndings, meant audience, shares map[cause]float64) *pb.Shortfall {
	p := b.plans[i]
	var short float64
	for c, share := range shares {
		if slices.Contains(shortTexts, c.text) {
			short += share
		}
	}
	got := recent.share(p.Name, choose.Enhanced) + recent.share(p.Name, choose.Dark)
	on, with := b.tightestPool(p, shares)
	if short < meant.leastShown() || on == nil || p.Mode < pb.PlanMode_PLAN_MODE_DARK {
		return nil
	}
	wanted := got + short
	wants := b.wants(i, on, meant, wanted*b.traffic.rate())
	if len(wants) == 0 {
		return nil
	}
	room := b.roomOf(p, on, with, got+recent.share(p.Name, choose.Late))
	found := advice.Explain(wants, room, got/wanted)

	explained := wanted * (found.Slow + found.Full)
	part := min(explained/short/nearlyAll, 1)
	for c := range shares {
		if slices.Contains(shortTexts, c.text) {
			shares[c] *= 1 - part
		}
	}
	shares[cause{"cutoff", p.Name, tooSlowText}] += part * short * ratio(found.Slow, found.Slow+found.Full)
	shares[cause{"pool", on.Name, fullText}] += part * short * ratio(found.Full, found.Slow+found.Full)

	more := "twice the " + map[bool]string{true: "replicas", false: "spare cores"}[on.Opportunistic] + " of " + on.Name
	if room.Others > room.Cores/10 {
		more += ", if other plans took no more"
	}
	whatIfs := []*pb.WhatIf{
		{Kind: "replicas", Gain: wanted * found.MoreCores, Change: more},
		{Kind: "split", Gain: wanted * found.Split, Change: fmt.Sprintf("a split into up to %g parts", found.Parts)},
		{Kind: "cutoff", Gain: wanted * found.LongerCutoff, Change: fmt.Sprintf("a cutoff of %.1f ms, which may need allow_slower_p99", millis(found.Longer))},
	}
	slices.SortStableFunc(whatIfs, func(x, y *pb.WhatIf) int { return cmp.Compare(y.Gain, x.Gain) })
	known, bound := p.measuredPart()
	if bound { // A dearer plan would gain less, so all that can be said is what does not help.
		whatIfs = slices.DeleteFunc(whatIfs, func(w *pb.WhatIf) bool { return w.Kind != "replicas" || w.Gain > noGain*wanted })
	}
	return &pb.Shortfall{
		CostMs: known * found.CostMs, HighCostMs: known * found.HighCostMs, AtLeast: bound, CutoffMs: millis(found.Allowed), Parts: uint32(room.Parts),
		Pool: on.Name, SpareCores: on.spareCores(), Use: min(ratio(on.extraCores(), on.spareCores()), 1), WhatIfs: whatIfs,
	}
}

func (p *pool) spareCores() float64 { return p.cores * p.spare(&p.resource) }
func (p *pool) extraCores() float64 { return p.cores * ratio(p.extra, p.total) }

// tightestPool is the one with gates that prices blame most, or else whose spare cores are most used. It also returns those that its stages can turn to.
func (b *Brain) tightestPool(p *plan, shares map[cause]float64) (tightest *pool, with []*pool) {
	var most float64
	for _, s := range p.Stages {
		both := slices.DeleteFunc(slices.Clone(b.pools), func(on *pool) bool { return on.Name != s.Pool && on.Name != s.Or || !on.Gated() || on.cores == 0 })
		if len(both) == 0 {
			continue
		}
		var used, spare, blamed float64
		for _, on := range both {
			used, spare, blamed = used+on.extraCores(), spare+on.spareCores(), blamed+shares[cause{"pool", on.Name, fullText}]
		}
		if tight := ratio(used, spare) + blamed; tightest == nil || tight > most {
			most, with = tight, both
			tightest = slices.MaxFunc(both, func(x, y *pool) int {
				return cmp.Compare(shares[cause{"pool", x.Name, fullText}], shares[cause{"pool", y.Name, fullText}])
			})
		}
	}
	return tightest, with
}

// wants samples the requests that win the i'th plan, or would with room and time. They are so many a second in all.
func (b *Brain) wants(i int, on *pool, meant audience, rate float64) (all []advice.Want) {
	p := b.plans[i]
	var sum float64
	for v := range b.market.Verdicts(i) {
		if c, _ := b.causeFor(v, i); !meant.has(v.Endpoint) || c.kind != "" && !slices.Contains(shortTexts, c.text) {
			continue
		}
		w := advice.Want{Rate: v.Share, Value: v.Value, Allowed: v.Allowed, Deadline: v.Deadline}
		for j, s := range p.Stages {
			if ms := 1e3 * p.costs[j].curve(s.Cost).At(v.Units()); s.Pool == on.Name || s.Or == on.Name {
				w.CostMs += ms
			} else {
				w.ElsewhereMs += ms
			}
		}
		if w.CostMs > 0 {
			all, sum = append(all, w), sum+v.Share
		}
	}
	for j := range all {
		all[j].Rate *= rate / sum
	}
	return all
}

// roomOf takes the share of requests that run the plan.
func (b *Brain) roomOf(p *plan, on *pool, with []*pool, running float64) advice.Room {
	room := advice.Room{Parts: 1}
	for _, each := range with {
		var cells float64
		for _, w := range b.census.Spread(1, b.market.Weights(slices.Index(b.pools, each))) {
			if w.Cores > 0 {
				cells++
			}
		}
		room.Slots += each.cores / max(cells, 1) / float64(max(len(each.shards), 1))
		room.Cores, room.Others = room.Cores+each.spareCores(), room.Others+each.extraCores()
	}
	for j, s := range p.Stages {
		if s.Pool == on.Name || s.Or == on.Name {
			fixed, _ := p.costs[j].bySize.Line()
			room.FixedMs, room.Parts = room.FixedMs+1e3*fixed, max(room.Parts, math.Round(p.costs[j].parts))
			room.Others -= running * b.traffic.rate() * p.attemptMs(j, 1) / 1e3
		}
	}
	room.Others = max(room.Others, 0)
	return room
}
