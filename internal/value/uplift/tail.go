package uplift

import "math"

// An arm that happens to lack its large outcomes has too low a mean, and looks quiet as well. No
// variance shows that, so an interval also leaves room for some more outcomes like the largest seen.
// journal/bugs/bug-skewed-outcomes-miss.md has the trials that these numbers come from.
const (
	// The room is for roomPerSpread outcomes for each unit of variance in the outcomes' logarithms.
	roomPerSpread       = 4
	leastRoom, mostRoom = 6, 40
	// Once each arm has manyInArm outcomes other than zero, and both have manyInAll, a moderate tail has mostly
	// been seen. The room is then for roomOfMany times the square of that variance, if that is less.
	manyInArm, manyInAll, roomOfMany, leastRoomOfMany = 100, 300, 0.7, 3
)

// jump is the size of the outcomes that make the arm's tail: the third moment over the variance. It is
// about 1 for rare clicks, the amount for rare purchases, and 0 for bell-shaped outcomes.
func (a *arm) jump() float64 {
	m, m2, m3 := a.mean(), a.powers[1]/a.weight, a.powers[2]/a.weight
	variance := m2 - m*m
	if !(variance > 1e-6*m2) { // The sums would cancel.
		return 0
	}
	return math.Abs(m3-3*m*m2+2*m*m*m) / variance
}

// spread is the variance of the logarithms of the outcomes that are not zero. Unlike the moments, it
// shows how heavy a tail is in a sample that has missed that tail.
func (a *arm) spread() float64 {
	n := max(a.nonzero, 1)
	return a.squaredLogs/n - a.logs*a.logs/(n*n)
}

// events is how many outcomes are not zero, in requests of equal weight.
func (a *arm) events() float64 { return a.nonzero * a.effective() / a.requests }

// hasWindfalls reports whether the arm's tail is heavier than a lognormal one of its spread, and rarer than one in
// so many requests. The rate of its largest outcomes is about one over the kurtosis.
func (a *arm) hasWindfalls(requests float64) bool {
	return a.kurtosis() > max(requests, math.Exp(4*a.spread())*a.requests/a.nonzero)
}

// room turns what one large outcome does to a mean into a margin. It is an arm's own, or lent by a
// larger arm. That has seen further into the tail, so fewer of its outcomes make up the same room.
func room(spread, own, lent float64) float64 {
	return roomFor(min(max(roomPerSpread*spread, leastRoom), mostRoom), own, lent)
}

func roomFor(outcomes, own, lent float64) float64 {
	return max(outcomes*own, math.Sqrt(outcomes)*lent)
}

// extent is how far the arm's outcomes reach to one side of their mean.
func (a *arm) extent(s side) float64 {
	far := func(y float64) float64 { return float64(s) * (y - a.mean()) }
	return max(far(a.lowest.value), far(a.highest.value), far(0)*indicator(a.nonzero < a.requests), 0)
}

// tail is how far outcomes have reached to one side, as a share of a jump. It is 1 on the side of
// the tail, and on both sides of bell-shaped outcomes. Below purchases it is nearly 0.
func (a *arms) tail(s side) float64 {
	extent, jump := max(a[0].extent(s), a[1].extent(s)), max(a[0].jump(), a[1].jump())
	if extent >= jump {
		return 1
	}
	return extent / jump
}

// pull is how much the outcomes that arm i may lack would move the second arm's lead to one side, from 0 to 1.
// A missing purchase can only raise its own arm's mean, so each arm needs room on one side alone.
func (a *arms) pull(i int, s side) float64 {
	if i == 0 {
		s = -s
	}
	return a.tail(s)
}

// unseen is how far to one side the second arm's true lead may lie, for large outcomes that have
// not come yet. It shrinks faster than the standard error does, so with enough data it has no say.
func (a *arms) unseen(s side) float64 {
	smaller, larger := a.bySize()
	var own, lent float64
	for i := range a {
		pull, borrowed := a.pull(i, s), a[1-i].jump()*math.Sqrt(a[i].louder(&a[1-i]))
		own = max(own, pull*a[i].jump()/a[i].effective(), pull*borrowed/larger.effective())
		lent = max(lent, pull*borrowed/a[i].effective())
	}
	spread := max(smaller.spread(), larger.spread())
	margin := room(spread, own, lent)
	if few, many := smaller.events(), larger.events(); min(few, many) >= manyInArm && few+many >= manyInAll && !larger.hasWindfalls(smaller.effective()) {
		margin = min(margin, roomFor(max(roomOfMany*spread*spread, leastRoomOfMany), own, lent))
	}
	return min(margin, a.lognormalMargin())
}

// lognormalMargin is the margin that amounts would have if all of a lognormal tail had been seen. It rests on their
// logarithms, so one huge amount hardly moves it. It is infinite for other outcomes. See journal/least-width.md.
func (a *arms) lognormalMargin() float64 {
	smaller, larger := a.bySize()
	if min(smaller.lowest.value, larger.lowest.value) <= 0 || larger.hasWindfalls(0) {
		return math.Inf(1)
	}
	amounts := smaller.nonzero + larger.nonzero
	spread := (smaller.spread()*smaller.nonzero + larger.spread()*larger.nonzero) / amounts
	// Both the spread and an arm's mean may be too low by chance.
	spread *= 1 + t95*math.Sqrt(2/amounts)
	mean := max(smaller.mean(), larger.mean())
	relativeVariance := math.Exp(spread)*(smaller.requests+larger.requests)/amounts - 1
	return t95 * mean * math.Sqrt(max(relativeVariance, 0)*(1/smaller.effective()+1/larger.effective()))
}
