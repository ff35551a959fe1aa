package peers

import (
	"math"
	"slices"

	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// mean is of about the last thousand values.
type mean struct{ value, count float64 }

func (m *mean) add(x float64) {
	m.count = min(m.count+1, 1000)
	m.value += (x - m.value) / m.count
}

// hintPool holds each segment's mean hint for each plan.
type hintPool map[string]*[ranking.NumPlans]mean

// pool estimates each plan's value from all of a request's hints, which share a
// factor for the user and each have noise of their own.
func (p hintPool) pool(segment string, hints [ranking.NumPlans]float64) (values [ranking.NumPlans]float64) {
	// trust is the user's share of the pooled hints' variance, at the lab's default noise.
	const trust = 0.85
	if hints == values { // With no hints, a team would take each lever to be worth the same.
		return [ranking.NumPlans]float64{ranking.Heavy: 1, ranking.Deep: 1, ranking.DeepHeavy: 2}
	}
	if slices.Min(hints[ranking.Heavy:]) <= 0 {
		return hints
	}
	if p[segment] == nil {
		p[segment] = new([ranking.NumPlans]mean)
	}
	means, product := p[segment], 1.0
	for plan := ranking.Heavy; plan < ranking.NumPlans; plan++ {
		means[plan].add(hints[plan])
		product *= hints[plan] / means[plan].value
	}
	user := math.Pow(product, trust/float64(ranking.NumPlans-1))
	for plan := range values {
		values[plan] = means[plan].value * user
	}
	return values
}
