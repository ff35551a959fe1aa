package main

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestTheFitFindsALagThatWasPutIn(t *testing.T) {
	const lag, span, slope = 2, 40, 0.05
	dice := rand.New(rand.NewPCG(1, 2))
	var samples []sample
	for range 300 {
		on := dice.IntN(2) == 0
		for range []int{4, 40, 400}[dice.IntN(3)] {
			samples = append(samples, sample{On: on, Stolen: 0.02 * dice.ExpFloat64()})
			for _, s := range samples[max(len(samples)-span, 0):] {
				if s.On {
					samples[len(samples)-1].Stolen += slope / span
				}
			}
		}
	}
	got, best := fit(samples, lag)
	if math.Abs(got-slope) > 0.002 {
		t.Errorf("the slope is %.4f, want %g", got, slope)
	}
	for _, other := range lags {
		if _, explained := fit(samples, other); explained > best {
			t.Errorf("a lag of %g s explains %.3f, and the true one %.3f", other, explained, best)
		}
	}
}
