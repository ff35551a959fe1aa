package uplift_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

func TestIntervalsHoldTheTruthForVerySkewedOutcomes(t *testing.T) {
	slowtest.Sweep(t)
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

func TestIntervalsHoldTheTruthWhereALargeArmMayHaveHadNoWindfall(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	trial := upliftest.Trial{Outcome: upliftest.Windfalls(0.002), Requests: 50_000, Holdout: 0.02, Factor: 0.1}
	if given, held := trial.Repeat(400); held < 372 {
		t.Errorf("%d of %d intervals hold the truth", held, given)
	}
}

func TestIntervalsHoldTheTruthForAStickyHoldoutOfUnequalUsers(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, c := range map[string]struct {
		users, requests int
		hot             bool
		factor          float64
		trials          uint64
	}{
		"few, halved":       {200, 1200, false, 0.5, 400},
		"few, a tenth left": {200, 1200, false, 0.1, 400},
		"many, some hot":    {3000, 24_000, true, 0.1, 150},
	} {
		var got coverage
		for seed := range c.trials {
			random, tally := rand.New(rand.NewPCG(seed, 1)), uplift.NewTally(false)
			means := make([]float64, c.users)
			for user := range means {
				means[user] = upliftest.Lognormal(1.5).Draw(random, 1)
			}
			for i := range c.requests {
				user := i % c.users
				if x := random.Float64(); c.hot {
					user = int(float64(c.users) * x * x * x)
				}
				a, mean := token.Assignment{User: seed<<32 + uint64(user), Sticky: user%10 == 9, SampleRate: 1}, means[user]
				if !a.Sticky {
					mean *= c.factor
				}
				_ = tally.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: mean + 0.3*random.NormFloat64()})
			}
			got.add(tally.Sticky()[0].Difference, c.factor-1)
		}
		if t.Logf("%s: %v of %v intervals hold the truth", name, got.covered, got.tried); got.covered < 0.92*got.tried {
			t.Errorf("%s: want 92%%", name)
		}
	}
}

// This test is expected to fail. It shows a limit that docs/value.md states: these records are
// just what outcomes with no windfalls at all would give.
func TestAnIntervalAllowsForLargeOutcomesThatNeverCame(t *testing.T) {
	trial := upliftest.Trial{Outcome: upliftest.Windfalls(0.0001), Requests: 300, Holdout: 0.5, Factor: 0.1}
	given, held := trial.Repeat(50)
	knownbug.Shows(t, float64(held) < 0.92*float64(given), fmt.Sprintf("%d of %d intervals hold the truth", held, given))
}

// The plan's replies have about 130 purchases, and the others about 500.
func TestOneHugePurchaseDoesNotWidenAnInterval(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	var v upliftest.Verdict
	replies := upliftest.Service{Plans: 1, Wanted: 0.2}.Serve(1, 32_000)
	for seed := range uint64(200) {
		v.Add(seed, replies, upliftest.Purchases(0.02), 0.1)
	}
	if t.Logf("%.3f hold the truth, at %.2f times a plain comparison's width", v.Coverage(), v.Width()); v.Given < 200 || v.Coverage() < 0.93 || v.Width() > 1.3 {
		t.Error("want 0.93 and 1.3")
	}
}

func TestAnIntervalLeavesRoomOnlyWhereUnseenOutcomesWouldMoveIt(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		treated, sign float64
		upward        bool
	}{
		"purchases, few treated":  {0.02, 1, true},
		"purchases, few held out": {0.98, 1, false},
		"losses, few treated":     {0.02, -1, false},
		"losses, few held out":    {0.98, -1, true},
	} {
		random, tally := rand.New(rand.NewPCG(1, 1)), uplift.NewTally(false)
		for i := range uint64(3000) {
			treated := random.Float64() < c.treated
			a := token.Assignment{ID: token.ID{Seq: i + 1}, Plan: "p", Probability: c.treated, SampleRate: 1, Treated: treated, Delivered: treated}
			_ = tally.Add(&uplift.Record{Assignment: a, First: true, HasOutcome: true, Outcome: upliftest.Lognormal(1.5).Draw(random, c.sign)})
		}
		plans := tally.Plans()
		for _, i := range []uplift.Interval{*plans[0].Uplift, uplift.Total(plans)} {
			long, short := i.Estimate-i.Low, i.High-i.Estimate
			if c.upward {
				long, short = short, long
			}
			if short <= 0 || long < 1.5*short {
				t.Errorf("%s: %+v", name, i)
			}
		}
	}
}
