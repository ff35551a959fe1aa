package learner_test

import (
	"strconv"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/learner"
	"github.com/lanternfeed/ebb/internal/value/token"
)

func TestSetsOfWeightsAreKeptUpToTheLimit(t *testing.T) {
	const limit = 128
	var l learner.Learner
	for i := range limit + 1 {
		l.Observe(0, &learner.Sample{Plan: strconv.Itoa(i / 16), Features: token.Features{Layout: uint32(1 + i%16)}, Effect: 1, Reach: 1, Noise: 1})
		if l.Plans != min(i+1, limit) || l.Crowded != (i == limit) {
			t.Fatalf("after %d sets it has %d, and crowded is %v", i+1, l.Plans, l.Crowded)
		}
	}
}
