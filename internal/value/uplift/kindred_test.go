package uplift_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

func TestAPlanWithNoHintsThatWasTriedLittleDoesNotLookWorthless(t *testing.T) {
	const runs, gain = 40, 2
	held := 0
	for seed := range uint64(runs) {
		random, e := rand.New(rand.NewPCG(seed, 0)), uplift.New(false)
		for i := range 5000 {
			r := uplift.Record{First: true, HasOutcome: true, Outcome: 10 * random.NormFloat64()}
			r.Assignment = token.Assignment{Plan: "usual", Probability: 0.5, SampleRate: 1, Treated: random.IntN(2) == 0}
			if i%50 == 0 {
				r.Plan = "rare"
			}
			if r.Delivered = r.Treated; r.Treated {
				r.Outcome += gain
			}
			e.Observe(time.Second, &r)
		}
		if rare := e.Estimates().Estimates[0]; rare.High > gain {
			held++
		}
	}
	if held < runs*9/10 {
		t.Errorf("%d of %d intervals reached the true gain", held, runs)
	}
}
