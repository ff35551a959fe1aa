package raw

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestSlowestTakesAboutATenthAndAllOfABadStretch(t *testing.T) {
	var s Slowest
	rng, taken := rand.New(rand.NewPCG(1, 2)), 0
	for range 20_000 {
		if s.Takes(time.Duration(rng.ExpFloat64() * float64(10*time.Millisecond))) {
			taken++
		}
	}
	if taken < 2000 || taken > 2600 {
		t.Errorf("%d of 20,000 were taken", taken)
	}
	for n := range 1500 {
		if !s.Takes(50*time.Millisecond + time.Duration(n%2)*time.Hour) {
			t.Fatalf("slow request %d was not taken", n)
		}
	}
}
