package choose

import (
	"math"
	"math/bits"

	"github.com/lanternfeed/ebb/internal/value/token"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// assign runs the experiment among live plans. A dark plan gets the requests that it leaves
// with baseline, so that it runs however many the live plans want, and takes none from them.
func (r *round) assign(d *Decision, endpoint string) {
	r.noteCuts(endpoint)
	r.noteTrials()
	plan, reason := r.winner()
	if !r.dice.roll(r.ceilings.admit(r.bid.Segment, plan)) {
		plan, reason, d.About = -1, Ramping, r.terms.plans[plan].Name
	} else if d.Trial.Won[0] = r.claim(endpoint, plan); plan >= 0 && !r.passes(endpoint, plan) {
		plan, reason, d.About = -1, Throttled, r.terms.plans[plan].Name
	}
	dark := -1
	if plan >= 0 {
		switch p := &r.terms.plans[plan]; p.terms.Mode {
		case pb.PlanMode_PLAN_MODE_SHADOW:
			plan, reason, d.About = -1, Shadow, p.Name
		case pb.PlanMode_PLAN_MODE_DARK:
			plan, dark = -1, plan
		default:
			reason, dark = Holdout, r.terms.Dark(&r.bid, &r.charges, r.bid.segment.Bar)
			if d.Trial.Won[1] = r.claim(endpoint, dark); dark >= 0 && !r.passes(endpoint, dark) {
				dark = -1
			}
		}
	}
	if r.toss(d, endpoint, plan, reason); dark < 0 || d.Plan != nil {
		return
	}
	if o := &r.bid.Options[dark]; d.Book != nil {
		d.afterBook = darkPlan{&r.terms.plans[dark].Plan, o.queued(), o.Class}
	} else {
		r.attempt(d, dark, o.queued())
		d.Dark = true
	}
}

// toss picks a candidate plan and then tosses a coin for it, so that both
// arms of the experiment are drawn from the same requests.
func (r *round) toss(d *Decision, endpoint string, winner int, reason Reason) {
	var explored uint16
	if d.Reason = reason; reason != NoCapacity {
		explored = r.open(r.bid.Plans & r.terms.live &^ r.cutPlans)
	}
	candidate, chance := newLottery(r.bid.segment.Plans, winner, explored).draw(&r.dice)
	a := &d.Assignment
	a.Treated = r.dice.roll(chance)
	named := candidate
	var wins planChances
	if d.wholeChance = r.leftToChance(endpoint, &wins); d.wholeChance {
		named, chance = r.wholeChance(&wins, explored, candidate, a)
	}
	if named >= 0 {
		p, o := &r.terms.plans[named], &r.bid.Options[named]
		a.Plan, a.Version, a.Probability, a.Hint, a.Shift = p.Name, p.Version, chance, o.hint, o.shift
		if m := r.bid.model; m != nil {
			r.bid.features.Factor = token.Short(m.Uplift(named, &r.bid.features))
		}
	}
	if candidate < 0 {
		return
	}
	switch p, o := &r.terms.plans[candidate], &r.bid.Options[candidate]; {
	case candidate == winner:
		r.attempt(d, candidate, o.queued())
		if p.booked && (a.Treated || !d.wholeChance) {
			d.Book, d.Stake = d.Plan, r.stake(candidate, a)
		}
		if !a.Treated {
			d.Plan, d.Reason = nil, Holdout
		}
	case a.Treated:
		r.attempt(d, candidate, max(o.queued(), p.terms.ExploreBid*r.bid.Charged(candidate), math.SmallestNonzeroFloat32))
	case winner >= 0:
		d.About = r.terms.plans[winner].Name
	}
}

// A lottery picks the candidate, once it is known which plan the request has won, if any. Each
// live plan but the winner is explored with its own small probability. Where
// there is no winner, the requests left alone are a free control arm; where there
// is one, the control arm has to be taken from it too, so half as many are treated.
// All those control arms together get at most half of MostHeldOut, and the winner's the rest.
type lottery struct {
	worth    []*pb.ValueTerms
	winner   int
	others   uint16
	diverted float64 // the sum of the others' Explore
}

func newLottery(worth []*pb.ValueTerms, winner int, explored uint16) lottery {
	l := lottery{worth: worth, winner: winner, others: explored}
	if winner >= 0 {
		l.others &^= 1 << winner
	}
	for set := l.others; set != 0; set &= set - 1 {
		l.diverted += worth[bits.TrailingZeros16(set)].Explore
	}
	return l
}

// other gives the chance that one of the others becomes the candidate once it has been picked, and then its coin's.
func (l lottery) other(plan int) (stands, coin float64) {
	explore := l.worth[plan].Explore * float64(bits.OnesCount16(l.others))
	switch {
	case !(explore > 0):
		return 0, 0
	case l.winner < 0:
		return 1, min(explore, 0.5)
	case l.diverted > MostHeldOut:
		explore *= MostHeldOut / l.diverted
	}
	return min(explore, 1), 0.5
}

func (l lottery) winnersCoin() float64 {
	held, diverted := l.worth[l.winner].Holdout, min(l.diverted, MostHeldOut)
	return 1 - min(held, (max(held, MostHeldOut)-diverted/2)/(1-diverted))
}

// draw returns the plan to toss the coin for, or -1, and the coin's chance.
func (l lottery) draw(d *dice) (plan int, coin float64) {
	if n, others := bits.OnesCount16(l.others), l.others; n > 0 {
		for range uint64(uint32(d.next())) * uint64(n) >> 32 {
			others &= others - 1
		}
		plan = bits.TrailingZeros16(others)
		if stands, coin := l.other(plan); d.roll(stands) {
			return plan, coin
		}
	}
	if l.winner < 0 {
		return -1, 0
	}
	return l.winner, l.winnersCoin()
}

// addTo adds the chance that each plan is attempted, for a lottery that is itself held with some chance.
func (l lottery) addTo(attempts *planChances, held float64) {
	left := held
	for set := l.others; set != 0; set &= set - 1 {
		plan := bits.TrailingZeros16(set)
		stands, coin := l.other(plan)
		stands *= held / float64(bits.OnesCount16(l.others))
		attempts[plan] += stands * coin
		left -= stands
	}
	if l.winner >= 0 {
		attempts[l.winner] += left * l.winnersCoin()
	}
}
