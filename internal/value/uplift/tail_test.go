package uplift_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

func TestIntervalsHoldTheTruthForVerySkewedOutcomes(t *testing.T) {
	t.Parallel()
	const trials = 400
	for _, c := range []upliftest.Trial{
		{Outcome: upliftest.Lognormal(2.5), Requests: 1500, Holdout: 0.02, Factor: 0.1},
		{Outcome: upliftest.Lognormal(3), Requests: 600, Holdout: 0.05, Factor: 0.1},
		{Outcome: upliftest.Lognormal(3), Requests: 600, Holdout: 0.05, Factor: 0.1, Sticky: true},
		{Outcome: upliftest.Lognormal(3), Requests: 600, Holdout: 0.5, Factor: 3},
		{Outcome: upliftest.Windfalls(0.02), Requests: 2000, Holdout: 0.05, Factor: 0.1},
	} {
		t.Run(fmt.Sprint(c.Outcome.Name, " ", c.Requests), func(t *testing.T) {
			t.Parallel()
			given, held := c.Repeat(trials)
			t.Logf("%d of %d intervals hold the truth, and %d were withheld", held, given, trials-given)
			if given < 380 || float64(held) < 0.92*float64(given) {
				t.Error("want at least 380 intervals, and 92% of them true")
			}
		})
	}
}

func TestIntervalsHoldTheTruthForAStickyHoldoutOfFewUnequalUsers(t *testing.T) {
	t.Parallel()
	var c coverage
	for seed := range uint64(400) {
		random, tally := rand.New(rand.NewPCG(seed, 1)), uplift.NewTally(false)
		for user := range 200 {
			a := token.Assignment{User: random.Uint64(), Sticky: user < 20, SampleRate: 1}
			mean := upliftest.Lognormal(1.5).Draw(random, 1)
			if !a.Sticky {
				mean /= 2
			}
			for range 6 {
				_ = tally.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: mean + 0.3*random.NormFloat64()})
			}
		}
		c.add(tally.Sticky()[0].Difference, -0.5)
	}
	if c.covered < 0.92*c.tried {
		t.Errorf("%v of %v intervals hold the truth", c.covered, c.tried)
	}
}

// This test is expected to fail. It shows a limit that docs/value.md states: these records are
// just what outcomes with no windfalls at all would give.
func TestAnIntervalAllowsForLargeOutcomesThatNeverCame(t *testing.T) {
	trial := upliftest.Trial{Outcome: upliftest.Windfalls(0.0001), Requests: 300, Holdout: 0.5, Factor: 0.1}
	if given, held := trial.Repeat(50); float64(held) < math.Floor(0.92*float64(given)) {
		t.Skipf("expected to fail: %d of %d intervals hold the truth", held, given)
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}
