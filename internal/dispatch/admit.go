package dispatch

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/spelling"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// admit decides on a whole plan. Every stage must have a host. A shard's stage has
// nowhere else to go, and would otherwise fail only after the stages before it had been
// paid for. So a plan with one is admitted only if its value, times its chance of getting
// through the work booked there, is above the order's floor.
func (c *Cell) admit(o *order) pb.Verdict {
	o.stages = make([]stage, len(o.Stages))
	supplies := make([]supply, len(o.Stages))
	var total, fixed, divided time.Duration
	for i := len(o.Stages) - 1; i >= 0; i-- {
		m, st := o.Stages[i], &o.stages[i]
		name := siteName{pool: spelling.Key(m.Pool)}
		if m.Sharded {
			name.shard = o.Shard
		}
		st.own, st.cost = c.sites[name], scale(window(m.CostNs), o.Size)
		sum := st.own.supply(c.now)
		if m.Or != "" {
			st.or = c.sites[siteName{pool: spelling.Key(m.Or)}]
			if or := st.or.supply(c.now); or.intake > sum.intake {
				sum = or
			}
		}
		switch {
		case sum.hosts == 0:
			return pb.Verdict_VERDICT_NO_HOST
		case sum.intake != pb.Intake_INTAKE_ALL && !o.begun:
			return pb.Verdict_VERDICT_BUSY
		}
		supplies[i], st.fixedAfter, st.dividedAfter = sum, fixed, divided
		total, fixed, divided = total+st.cost, fixed+sum.trip, divided+scale(st.cost, sum.pace)
	}
	o.priority = min(o.Value/max(total.Seconds()*1e3, 1e-3), maxPriority)
	o.rank = o.cutoff.Add(-scale(o.cutoff.Sub(c.now), lean*c.odds.edge(o)))
	if o.begun {
		return pb.Verdict_VERDICT_ADMITTED
	}

	score, before := math.Inf(1), time.Duration(0)
	for i, sum := range supplies {
		if st := &o.stages[i]; o.Stages[i].Sharded {
			score = min(score, c.score(o, st, sum, before))
		}
		before += sum.trip + scale(o.stages[i].cost, sum.pace*usualShare*beforeStretch)
	}
	if math.IsInf(score, 1) {
		return pb.Verdict_VERDICT_ADMITTED
	}
	bet := c.odds.bet(c.now, o.Plan, score)
	if bet.chance < leastChance || o.Value*bet.chance < o.Floor {
		return pb.Verdict_VERDICT_BUSY
	}
	o.bet = bet
	return pb.Verdict_VERDICT_ADMITTED
}

// score is by how many standard deviations a shard's spare time should exceed what an
// order needs of it. Work booked ahead can use that time from now, and the order itself
// only once the stages before it are done.
func (c *Cell) score(o *order, st *stage, sum supply, before time.Duration) float64 {
	window := o.cutoff.Sub(c.now) - sum.trip - st.fixedAfter - scale(st.dividedAfter, usualShare)
	var ahead time.Duration
	for _, b := range st.own.booked {
		if b.order.rank <= o.rank {
			ahead += b.left
		} else {
			ahead += scale(b.left, behindWeight)
		}
	}
	margin := func(span, need time.Duration) float64 {
		t := max(span, 0).Seconds()
		return (sum.spare*t - need.Seconds()) / math.Sqrt(sum.variance*t+math.Pow(leastDoubt*st.cost.Seconds(), 2)+1e-12)
	}
	own := scale(st.cost, sum.pace)
	return min(margin(window, sum.blocked+scale(ahead, sum.pace)+own), margin(window-before, own))
}
