package dispatch

import (
	"math"
	"slices"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// admit decides on a whole plan. Every stage must have a host. A shard's stage has
// nowhere else to go, and would otherwise fail only after the stages before it had been
// paid for. So a plan with one is admitted only if its value, times its chance of getting
// through the work booked there, is worth what the request would get otherwise,
// and its price or the work that it would displace.
func (c *Cell) admit(o *order) pb.Verdict {
	o.stages = make([]stage, len(o.Stages))
	var total, fixed, divided time.Duration
	closed := false
	for i := len(o.Stages) - 1; i >= 0; i-- {
		m, st := o.Stages[i], &o.stages[i]
		if *st = c.locate(o, m); m.SlowReadNs != 0 && st.store == nil {
			return pb.Verdict_VERDICT_DROPPED
		}
		var trip, run time.Duration // of the slowest leg
		for _, l := range st.legs {
			sum := l.own.supply(c.now)
			if or := l.or.supply(c.now); or.intake > sum.intake {
				sum = or
			}
			if sum.hosts == 0 && !l.own.crowded() {
				c.miss(l.own)
				return pb.Verdict_VERDICT_NO_HOST
			}
			closed = closed || sum.intake != pb.Intake_INTAKE_ALL
			trip, run = max(trip, sum.trip), max(run, scale(l.cost, sum.pace))
		}
		st.usual, st.fixedAfter, st.dividedAfter = trip+scale(run, usualShare*beforeStretch), fixed, divided
		switch {
		case !gated(m):
			st.usual = st.cost
		case m.AllShards: // Each leg has one site, so splitting it gains nothing.
			fixed += trip + run
		default:
			fixed, divided = fixed+trip, divided+run
		}
		if st.store == nil {
			total += st.cost
		}
	}
	if !c.storesHaveRoom(o) {
		return pb.Verdict_VERDICT_STORE_BUSY
	}
	if closed && !o.begun {
		return pb.Verdict_VERDICT_BUSY
	}
	o.priority = min(o.Value/max(total.Seconds()*1e3, 1e-3), maxPriority)
	edge := c.odds.edge(o)
	o.rank = o.cutoff.Add(-scale(o.cutoff.Sub(c.now), lean*edge))
	if o.begun {
		return pb.Verdict_VERDICT_ADMITTED
	}

	if o.Second > 0 {
		o.switchAt = o.cutoff.Add(-SwitchTime(window(o.SecondCostNs)) - 2*o.trip - switchBatches*c.longestBatch())
	}
	score := c.score(o)
	if math.IsInf(score, 1) {
		return pb.Verdict_VERDICT_ADMITTED
	}
	// If the plan fails, the second choice is likely to be had all the same.
	o.bet = c.odds.bet(c.now, o.Plan, score)
	gain := o.bet.chance*o.Value - o.Second
	if o.switchAt != Never {
		gain += (1 - o.bet.chance) * o.Second * secondOdds
	}
	if o.bet.chance < leastChance && c.testDue(o) && o.shardsAreFree() {
		c.test(o)
		o.bet, o.switchAt = bet{}, Never
	} else if o.bet.chance < leastChance || gain < max(o.Charge*chargeShare, c.displaced(o)) || c.stocked(o, edge) {
		return pb.Verdict_VERDICT_BUSY
	}
	return pb.Verdict_VERDICT_ADMITTED
}

// shardsAreFree reports whether each of an order's shards has a free core, and nothing booked.
func (o *order) shardsAreFree() bool {
	for l := range o.bottlenecks() {
		if len(l.own.booked) > 0 || !l.own.hasFreeCore() {
			return false
		}
	}
	return true
}

// SwitchTime is what a second choice of some cost has left when a plan gives way to it, apart from trips and batches.
func SwitchTime(cost time.Duration) time.Duration {
	return scale(cost, usualShare*switchRoom) + switchMargin
}

// score is by how many standard deviations the spare time of an order's shards should
// exceed what the order still needs of them. Work booked ahead can use that time from now,
// and the order itself only once the stages before it are done. With no shard it is infinite.
func (c *Cell) score(o *order) float64 {
	score, before := math.Inf(1), time.Duration(0)
	for i := range o.stages {
		st := &o.stages[i]
		// Nothing says when a stage with no gate is done, so it counts only until the plan's first call.
		if st.done > whole || len(st.legs) == 0 && o.taken > 0 {
			continue
		}
		if onShards(o.Stages[i]) {
			score = min(score, c.stageScore(o, st, before))
		}
		before += st.usual
	}
	return score
}

// stageScore is the score whose chance is that of all of a stage's legs getting through.
func (c *Cell) stageScore(o *order, st *stage, before time.Duration) float64 {
	least, chance := math.Inf(1), 1.0
	for i := range st.legs {
		if l := &st.legs[i]; l.done <= whole {
			score := c.legScore(o, st, l, before)
			least, chance = min(least, score), chance*chanceOf(score)
		}
	}
	if len(st.legs) == 1 {
		return least
	}
	return min(least, -math.Sqrt2*math.Erfcinv(2*chance))
}

func (c *Cell) legScore(o *order, st *stage, l *leg, before time.Duration) float64 {
	sum := l.own.supply(c.now)
	if sum.hosts == 0 {
		return math.Inf(-1)
	}
	window := o.cutoff.Sub(c.now) - sum.trip - st.fixedAfter - scale(st.dividedAfter, usualShare)
	var ahead time.Duration
	for _, b := range l.own.booked {
		switch {
		case b.order == o:
		case b.order.rank <= o.rank:
			ahead += b.left
		case !o.begun:
			ahead += scale(b.left, behindWeight)
		}
	}
	margin := func(span, need time.Duration) float64 {
		t := max(span, 0).Seconds()
		return (sum.spare*t - need.Seconds()) / math.Sqrt(sum.variance*t+math.Pow(leastDoubt*l.cost.Seconds(), 2)+1e-12)
	}
	own := scale(l.cost, sum.pace*(1-l.done))
	return min(margin(window, sum.blocked+scale(ahead, sum.pace)+own), margin(window-before, own))
}

// cull drops the order booked on a shard that has become hopeless, if there is one. What it would have taken goes to the others.
// It looks only at the latest orders, which are the likeliest, and after finding none it waits for a little of the latest order's time.
func (c *Cell) cull(s *site) {
	if len(s.booked) == 0 || c.now < s.cullAt {
		return
	}
	for _, b := range slices.Backward(s.booked[max(len(s.booked)-mostCulled, 0):]) {
		if !b.order.tests && chanceOf(c.score(b.order)) < hopeless {
			c.drop(b.order)
			return
		}
	}
	s.cullAt = c.now.Add(min(scale(s.booked[len(s.booked)-1].order.cutoff.Sub(c.now), cullShare), time.Duration(len(s.booked)*len(s.booked))*cullEach))
}

func chanceOf(score float64) float64 { return math.Erfc(-score/math.Sqrt2) / 2 }
