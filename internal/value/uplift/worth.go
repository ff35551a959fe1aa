package uplift

import (
	"math"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func marginOf(e *ebbv1.Estimate) float64 { return max(e.High-e.Low, 0) / 2 }

// Unhinted is what the controller takes a request with no hint to be worth.
func Unhinted(e *ebbv1.Estimate) float64 {
	if e.MeanHint != 0 {
		return e.Uplift
	}
	// With nothing else to go on, a plan has the benefit of the doubt. Otherwise
	// an unlucky start would leave it with only exploration to recover by.
	worth := max(e.Uplift+marginOf(e)/2, e.High/4)
	if e.HarmUnproven {
		// It keeps the capacity that nothing else wants, which also settles the question soonest.
		worth = max(worth, marginOf(e)/16)
	}
	return worth
}

// Doubt runs from 0 to 1, and buys holdout and exploration.
func Doubt(e *ebbv1.Estimate) (doubt float64) {
	if margin := marginOf(e); margin > 0 {
		doubt = min(margin/math.Abs(e.Uplift), 1)
	}
	if e.MeanHint != 0 {
		// Hints that more likely hold than not need little measuring, however noisy the outcomes.
		doubt *= min(max(1-2*e.HintsHold, 0), 1)
	}
	return doubt
}

// Risk is Doubt for where the dither leaves every close choice to chance, and so makes its own controls. A holdout then has only
// to show whether the plan helps at all. So baseline gets requests in proportion to its chance of being the better, up to most.
func Risk(e *ebbv1.Estimate, most float64) float64 {
	if e.MeanHint != 0 || !(e.GainSigmas > 0) {
		return Doubt(e)
	}
	return min(math.Erfc(float64(e.GainSigmas)/math.Sqrt2)/2/most, Doubt(e))
}
