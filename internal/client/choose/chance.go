package choose

import (
	"math"
	"math/bits"

	"github.com/lanternfeed/ebb/internal/value/token"
)

// The last coin is not all that is random in a decision. The dither, a ceiling or a cut may leave a
// request with baseline while its twin gets a plan, and then it is as good a control as a held-out one.
// This file works out the whole chance of each plan, for the token. Any new random step between the
// prices and the coin must enter it: TestTokensStateTheTrueChance checks that.

// planChances holds a probability for each plan.
type planChances [MaxPlans]float64

// leftToChance reports whether the request may win a live plan, and may well win none, or another with which it
// could share its controls. If so, it sets the chance of winning each.
//
// Otherwise the last coin says all there is to say. That has the advantage that both arms ask for a
// booking, and refused requests drop out of both. The answer depends on no draw, so neither kind of token is biased.
func (r *round) leftToChance(endpoint string, wins *planChances) bool {
	if r.now < r.settled { // For a few seconds after a loss, winners are picked in another way.
		return false
	}
	var some float64
	var shares, booked bool
	rivals := r.bestChances(wins)
	for set := rivals; set != 0; set &= set - 1 {
		i := bits.TrailingZeros16(set)
		wins[i] *= r.ceilings.keep(r.bid.Segment, i) * r.passChance(endpoint, i)
		p := &r.terms.plans[i]
		some, shares, booked = some+wins[i], shares || p.sharing.contested(rivals), booked || p.booked
	}
	return some > 0 && (some < 1-leastLeftOut || shares && !booked)
}

// netRange is where the dither may put a plan's net value.
func (r *round) netRange(plan int) (low, high float64) {
	o, scale := &r.bid.Options[plan], r.terms.worthTrying(&r.bid, plan)
	net := o.meanGain - r.bid.Charged(plan)*r.charges[plan] - r.bid.segment.Bar
	return (net - o.reach) * scale, (net + o.reach) * scale
}

// bestChances sets the chance, over the dither, that each live plan is the [Compiled.Best]. It returns the plans that have one.
func (r *round) bestChances(best *planChances) (rivals uint16) {
	var low, high [MaxPlans]float64
	var floor float64 // The best net value is never below it.
	live := r.bid.Plans & r.terms.live
	for set := live; set != 0; set &= set - 1 {
		i := bits.TrailingZeros16(set) % MaxPlans
		if low[i], high[i] = r.netRange(i); low[i] > floor {
			floor = low[i]
		}
	}
	if rivals = above(live, &high, floor); rivals&(rivals-1) == 0 && floor > 0 {
		best[bits.TrailingZeros16(rivals)%MaxPlans] = 1
		return rivals
	}
	// A plan is best with the net value t if all others are below t. Between the ends of their ranges, that chance is a polynomial in t.
	for from, open := floor, rivals; open != 0; open = above(open, &high, from) {
		to := math.Inf(1)
		for set := open; set != 0; set &= set - 1 {
			to = min(to, high[bits.TrailingZeros16(set)])
		}
		for set := open; set != 0; set &= set - 1 {
			i, othersBelow := bits.TrailingZeros16(set), polynomial{terms: [MaxPlans]float64{1}}
			for others := open &^ (1 << i); others != 0; others &= others - 1 {
				j := bits.TrailingZeros16(others)
				othersBelow.times((from-low[j])/(high[j]-low[j]), (to-from)/(high[j]-low[j]))
			}
			best[i] += othersBelow.mean() * (to - from) / (high[i] - low[i])
		}
		from = to
	}
	return rivals
}

// above returns those of some plans whose number exceeds a limit.
func above(plans uint16, numbers *[MaxPlans]float64, limit float64) (found uint16) {
	for ; plans != 0; plans &= plans - 1 {
		if i := bits.TrailingZeros16(plans) % MaxPlans; numbers[i] > limit {
			found |= 1 << i
		}
	}
	return found
}

type polynomial struct {
	terms  [MaxPlans]float64
	degree int
}

// times multiplies p by a + bx.
func (p *polynomial) times(a, b float64) {
	p.degree++
	for k := p.degree; k > 0; k-- {
		p.terms[k] = a*p.terms[k] + b*p.terms[k-1]
	}
	p.terms[0] *= a
}

// mean is over x from 0 to 1.
func (p *polynomial) mean() (sum float64) {
	for k, term := range p.terms[:p.degree+1] {
		sum += term / float64(k+1)
	}
	return sum
}

// wholeChance restates all of a decision's draws as one candidate and one coin, which is what a token holds.
//
// A request that got no plan becomes the control of one of those that it might have got. Plans divide
// the controls by the square root of their chances, so that a rare plan has enough and a common one loses little.
func (r *round) wholeChance(wins *planChances, explored uint16, attempted int, a *token.Assignment) (candidate int, coin float64) {
	var attempts, controls planChances
	var rivals uint16
	worth, none := r.bid.segment.Plans, 1.0
	for i, chance := range wins[:len(r.terms.plans)] {
		if chance > 0 {
			newLottery(worth, i, explored).addTo(&attempts, chance)
			none, rivals = none-chance, rivals|1<<i
		}
	}
	newLottery(worth, -1, explored).addTo(&attempts, none)
	plans, untreated, roots := len(r.terms.plans), 1.0, 0.0
	for i, chance := range attempts[:plans] {
		controls[i] = math.Sqrt(max(chance, 0))
		untreated, roots = untreated-chance, roots+controls[i]
	}
	if candidate = attempted; !a.Treated {
		candidate = -1
		for i, left := 0, unit(r.dice.next())*roots; i < plans && left >= 0; i++ {
			if controls[i] > 0 {
				candidate, left = i, left-controls[i]
			}
		}
	}
	if candidate < 0 {
		return -1, 0
	}
	for i := range plans {
		controls[i] *= max(untreated, 0) / roots
	}
	if s := r.terms.plans[candidate].sharing; s.contested(rivals) && !r.second {
		a.Shared = s.state(&attempts, &controls, candidate, a.Treated)
	}
	return candidate, attempts[candidate] / (attempts[candidate] + controls[candidate])
}

// DitherFor is the dither of a plan with no hints, whose estimate has a margin of doubt times its size.
func DitherFor(doubt float64) float32 {
	const sure, unsure = 0.35, 0.7
	return float32(MostDither * min(max((doubt-sure)/(unsure-sure), 0), 1))
}
