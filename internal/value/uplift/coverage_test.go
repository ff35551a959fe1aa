package uplift_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

// `go run -C bench ./intervals` tries more sizes and effects than there is time for here.
func TestPrintedIntervalsHoldTheTruthForEveryKindOfOutcome(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	const trials = 400
	for _, c := range []struct {
		upliftest.Trial
		leastGiven int
	}{
		{upliftest.Trial{Outcome: upliftest.Normal(), Requests: 300, Holdout: 0.1}, 380},
		{upliftest.Trial{Outcome: upliftest.Normal(), Requests: 1500, Holdout: 0.3}, trials},
		{upliftest.Trial{Outcome: upliftest.Normal(), Requests: 600, Holdout: 0.05, LargeHints: 0.03}, 380},
		{upliftest.Trial{Outcome: upliftest.Lognormal(1.5), Requests: 600, Holdout: 0.05}, 380},
		{upliftest.Trial{Outcome: upliftest.Lognormal(1.5), Requests: 600, Holdout: 0.05, Sticky: true}, 380},
		{upliftest.Trial{Outcome: upliftest.Lognormal(1.5), Requests: 2000, Holdout: 0.3}, trials},
		{upliftest.Trial{Outcome: upliftest.Clicks(0.02), Requests: 600, Holdout: 0.05}, 0},
		{upliftest.Trial{Outcome: upliftest.Clicks(0.02), Requests: 600, Holdout: 0.05, Sticky: true}, 0},
		{upliftest.Trial{Outcome: upliftest.Clicks(0.02), Requests: 3000, Holdout: 0.3}, 380},
		{upliftest.Trial{Outcome: upliftest.Clicks(0.001), Requests: 1500, Holdout: 0.05}, 0},
		{upliftest.Trial{Outcome: upliftest.Clicks(0.001), Requests: 28_000, Holdout: 0.5}, 280},
	} {
		t.Run(fmt.Sprint(c.Outcome.Name, " ", c.Outcome.Mean, " ", c.Requests), func(t *testing.T) {
			t.Parallel()
			c.Factor = 0.75
			given, held := c.Repeat(trials)
			t.Logf("%d of %d intervals hold the truth, and %d were withheld", held, given, trials-given)
			if given < c.leastGiven || float64(held) < 0.92*float64(given) {
				t.Errorf("want at least %d intervals, and 92%% of them true", c.leastGiven)
			}
		})
	}
}

func TestLostNoticesDoNotInflateUplift(t *testing.T) {
	t.Parallel()
	const requests, base, gain = 60_000, 0.05, 0.1
	for name, lost := range map[string]func(i int) bool{
		"none":           func(int) bool { return false },
		"an outage":      func(i int) bool { return i > requests/4 && i < 3*requests/4 },
		"now and then":   func(i int) bool { return i/150%3 == 0 },
		"up to the last": func(i int) bool { return i > requests/2 },
	} {
		random, tally := rand.New(rand.NewPCG(1, 1)), uplift.NewTally(true)
		for i := range requests {
			a := token.Assignment{ID: token.ID{Seq: uint64(i + 1)}, Plan: "p", Probability: 0.7, SampleRate: 1}
			rate := base
			if a.Treated = random.Float64() < a.Probability; a.Treated {
				a.Delivered, rate = true, base+gain
			}
			clicked := random.Float64() < rate
			// Half of the clicks overtake their notices, which the ledger then takes for duplicates.
			noticed := !lost(i) && (!clicked || random.IntN(2) == 0)
			if noticed {
				_ = tally.Add(&uplift.Record{Assignment: a, First: true})
			}
			if clicked {
				_ = tally.Add(&uplift.Record{Assignment: a, First: !noticed, HasOutcome: true, Outcome: 1})
			}
		}
		if got := tally.Plans()[0].Uplift; got == nil || math.Abs(got.Estimate-gain) > 0.01 || got.High-got.Low > 0.02 {
			t.Errorf("%s: %+v, want %v", name, got, gain)
		}
		if share := tally.Unnoticed(); (share > 0.25) != (name != "none") || name == "none" && share > 0 {
			t.Errorf("%s: %.3f of the outcomes are left out", name, share)
		}
	}
}

func TestAChangeOfTheStickyShareDoesNotTurnDriftIntoAnEffect(t *testing.T) {
	t.Parallel()
	for _, before := range []float64{0, 0.02} {
		var c coverage
		for seed := range uint64(60) {
			random, tally := rand.New(rand.NewPCG(seed, 1)), uplift.NewTally(false)
			for i := range 3000 {
				share, mean := before, 1.0
				if i >= 1500 {
					share, mean = 0.1, 1.3
				}
				user := random.Uint64N(5000)
				a := token.Assignment{Issued: int64(i / 50), User: user, Sticky: float64(user) < 5000*share, SampleRate: 1}
				_ = tally.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: mean + random.NormFloat64()/2})
			}
			c.add(tally.Sticky()[0].Difference, 0)
		}
		if c.covered < 0.9*c.tried {
			t.Errorf("from a share of %v: %v of %v intervals hold zero", before, c.covered, c.tried)
		}
	}
}

func TestAFewUsersAreNoStickyHoldout(t *testing.T) {
	t.Parallel()
	random, tally := rand.New(rand.NewPCG(1, 1)), uplift.NewTally(false)
	for range 3000 {
		user := random.Uint64N(100)
		a := token.Assignment{User: user, Sticky: user < 3, SampleRate: 1}
		_ = tally.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: float64(user%7) + random.NormFloat64()})
	}
	if got := tally.Sticky()[0]; got.Difference != nil {
		t.Errorf("three users give %+v", got.Difference)
	}
}
