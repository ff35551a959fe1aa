package uplift

import "math"

const (
	// minArm is the fewest requests on each arm for which an interval is given.
	minArm = 20
	// Where most outcomes are one number, as with clicks, an arm must also be large enough to
	// expect minEvents of the others. Asking that it has seen as many would pick out the lucky arms.
	minEvents = 10
	// Outcomes are skewed if none is negative, and their variance is over this share of their squared mean.
	skewedFrom = 0.5
)

// arms are the two sides of a comparison. The smaller carries nearly all of the error, and has too
// few outcomes to show its own noise: most small samples hold no click, and no large purchase.
type arms [2]arm

type arm struct {
	requests, weight, squaredWeight float64
	powers                          sums // The weighted sums of the outcomes, their squares, cubes and fourth powers.
	// How many outcomes are not zero, and the extremes among those.
	nonzero         float64
	lowest, highest mode
	// The sums of the logarithms of those outcomes' sizes, and of their squares.
	logs, squaredLogs float64
	// own weighs the arm's records as the estimate's variance does. lent weighs them to stand for the other arm's.
	own, lent products
}

// A mode is a number, and how many outcomes were equal to it.
type mode struct{ value, count float64 }

func (m *mode) add(y float64, beyond bool) {
	if m.count == 0 || beyond {
		*m = mode{value: y}
	}
	m.count += indicator(y == m.value)
}

// products sums the products of a request's outcome, 1, level and delivered, two at a time.
type products [4]sums

// add takes a record that counts as n requests. A request and its outcome may come apart.
func (p *products) add(k, n, y, level, delivered float64) {
	request := sums{0, 1, level, delivered}
	p[0].add(k*y, sums{y, 2, 2 * level, 2 * delivered})
	for i := 1; i < len(p) && n != 0; i++ {
		p[i].add(k*request[i], request)
	}
}

// squares is the sum of squares of a linear function of those four.
func (p *products) squares(of sums) float64 {
	return max(of.dot(sums{p[0].dot(of), p[1].dot(of), p[2].dot(of), p[3].dot(of)}), 0)
}

// add takes a record that counts as n requests, with the outcome y. It has the weight w on this
// arm, and lent is the product of that and the weight that it would have had on the other.
func (a *arm) add(r *Record, n, y, w, lent float64) {
	a.requests, a.weight, a.squaredWeight = a.requests+n, a.weight+n*w, a.squaredWeight+n*w*w
	if y != 0 {
		a.powers.add(w*y, sums{1, y, y * y, y * y * y})
		log := math.Log(math.Abs(y))
		a.nonzero, a.logs, a.squaredLogs = a.nonzero+1, a.logs+log, a.squaredLogs+log*log
		a.lowest.add(y, y < a.lowest.value)
		a.highest.add(y, y > a.highest.value)
	}
	a.own.add(w*w, n, y, r.Level, indicator(r.Delivered))
	if lent > 0 {
		a.lent.add(lent, n, y, r.Level, indicator(r.Delivered))
	}
}

// others is how many of the arm's outcomes differ from y, which is zero or an extreme.
func (a *arm) others(y float64) float64 {
	if y == 0 {
		return a.nonzero
	}
	return a.requests - max(a.lowest.count*indicator(y == a.lowest.value), a.highest.count*indicator(y == a.highest.value))
}

// effective is the arm's size in requests of equal weight. A few heavy ones among many light ones are as good as a few.
func (a *arm) effective() float64 { return a.weight * a.weight / a.squaredWeight }

func (a *arm) mean() float64 { return a.powers[0] / a.weight }

// variance is that of one outcome.
func (a *arm) variance() float64 { return a.own.squares(sums{1, -a.mean()}) / a.squaredWeight }

// louder is the factor from the other arm's variance to this one's, at least 1. Skewed amounts,
// such as revenue, spread in proportion to their mean.
func (a *arm) louder(other *arm) float64 {
	mean := other.mean()
	if amounts := 0 < other.lowest.value && other.lowest.value < other.highest.value; amounts && a.mean() > mean && other.variance() > skewedFrom*mean*mean {
		return a.mean() * a.mean() / (mean * mean)
	}
	return 1
}

func (a *arms) smaller() int {
	if a[0].effective() <= a[1].effective() {
		return 0
	}
	return 1
}

func (a *arms) bySize() (smaller, larger *arm) { return &a[a.smaller()], &a[1-a.smaller()] }

// enough reports whether both arms are large enough for an interval to hold.
func (a *arms) enough() bool {
	smaller, larger := a.bySize()
	for _, usual := range []float64{0, larger.lowest.value, larger.highest.value} {
		rate := (smaller.others(usual) + larger.others(usual)) / (smaller.requests + larger.requests)
		if !(smaller.effective()*rate >= minEvents) && smaller.others(usual) < smaller.requests {
			return false
		}
	}
	return min(smaller.requests, larger.requests) >= minArm
}

// kurtosis is 3 for bell-shaped outcomes, and one over the rate for rare clicks.
func (a *arm) kurtosis() float64 {
	m, m2, m3, m4 := a.mean(), a.powers[1]/a.weight, a.powers[2]/a.weight, a.powers[3]/a.weight
	variance := m2 - m*m
	if !(variance > 1e-6*m2) { // The sums would cancel.
		return math.Inf(1)
	}
	return max((m4-4*m*m3+6*m*m*m2-3*m*m*m*m)/(variance*variance), 3)
}

// lacking is the variance that would make arm i's weighted sum of a residual as loud as the other arm says.
// luck is the part of that which chance can account for, so that with enough data each arm speaks for itself.
func (a *arms) lacking(i int, residual sums) (variance, luck float64) {
	own, other := &a[i], &a[1-i]
	lent := other.lent.squares(residual) * other.weight / own.weight * own.louder(other)
	variance = max(lent-own.own.squares(residual), 0)
	return variance, min(variance, lent*min(t95*math.Sqrt((other.kurtosis()-1)/own.effective()), 1))
}

// noise is the variance of the difference between the arms' weighted sums of a residual, if the smaller is as loud as the larger says.
func (a *arms) noise(residual sums) float64 {
	lacking, _ := a.lacking(a.smaller(), residual)
	return a[0].own.squares(residual) + a[1].own.squares(residual) + lacking
}

// luck is the variance that the arms may lack by chance, as it bears on one side of the second arm's lead.
// What a smaller arm says counts in proportion to its size.
func (a *arms) luck(residual sums, s side) (variance float64) {
	for i := range a {
		_, luck := a.lacking(i, residual)
		variance += a.pull(i, s) * luck * min(a[1-i].effective()/a[i].effective(), 1)
	}
	return variance
}
