package uplift_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// secondChoices makes n requests whose coin is tossed before admission. A held-out one asks for
// nothing. A treated one is refused the more often the larger it is, the lower its hint and the
// higher the load, all of which move its outcome too. Most refused ones then draw a second plan.
// It returns each plan's true gain per enhanced reply.
func secondChoices(seed uint64, n int, holdout float64, gains map[string]float64, record func(*uplift.Record)) map[string]float64 {
	random := rand.New(rand.NewPCG(seed, 2))
	lognormal := func(sigma float64) float64 { return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2) }
	gained, replies := map[string]float64{}, map[string]float64{}
	for i := range n {
		user, size, load := lognormal(0.6), lognormal(0.45), 1+0.8*math.Sin(20*float64(i)/float64(n))
		draw := func(plan string) token.Assignment {
			a := token.Assignment{ID: token.ID{Seq: seed<<32 + uint64(i)}, Segment: "s", SampleRate: 1, Level: user}
			a.Plan, a.Probability, a.Hint = plan, 1-holdout, user*lognormal(0.45)
			a.Treated = random.Float64() < a.Probability
			return a
		}
		refused := func(a *token.Assignment) bool { return random.Float64() > 1/(1+0.4*load*size/a.Hint) }
		a := draw([]string{"deep", "deep", "heavy"}[random.IntN(3)])
		admitted := a.Treated && !refused(&a)
		if a.Treated && !admitted && a.Plan == "deep" && size < 2 {
			second := draw("heavy")
			a, admitted = second.After(&a), second.Treated && !refused(&second)
		}
		r := uplift.Record{Assignment: a, First: true}
		outcome := 6*user + 4*size + 4*load + 3*random.NormFloat64()
		if r.Delivered = admitted && random.Float64() < 1/(1+size*size/8); r.Delivered {
			outcome += gains[r.Plan] * user
			gained[r.Plan] += gains[r.Plan] * user
			replies[r.Plan]++
		}
		record(&r)
		if r.First, r.HasOutcome, r.Outcome = false, true, outcome; random.IntN(10) > 0 {
			record(&r)
		}
	}
	for plan := range gained {
		gained[plan] /= replies[plan]
	}
	return gained
}

func TestIntervalsCoverTheTruthWithRefusalsAndSecondChoices(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, gains := range map[string]map[string]float64{"no uplift": {}, "known uplift": {"deep": 2, "heavy": 6}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var plans, naive coverage
			for seed := range uint64(runs) {
				tally, forgetful := uplift.NewTally(false), uplift.NewTally(false)
				truth := secondChoices(seed, 8000, []float64{0.02, 0.15}[seed%2], gains, func(r *uplift.Record) {
					last := *r
					last.Refused = token.Refused{}
					_, _ = tally.Add(r), forgetful.Add(&last)
				})
				for _, p := range tally.Plans() {
					plans.add(p.Uplift, truth[p.Plan])
				}
				naive.add(forgetful.Plans()[0].Uplift, truth["deep"])
			}
			if plans.require(t, "second choices"); plans.covered < 0.93*plans.tried {
				t.Error("coverage is under 93%")
			}
			t.Logf("with tokens that name only the last draw: %.1f%%", 100*naive.covered/naive.tried)
			if naive.covered > 0.9*naive.tried {
				t.Error("this traffic does not punish a token that forgets the refused plan")
			}
		})
	}
}

func TestTheRunningEstimateIsNotMovedBySecondChoices(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, missingIsZero := range []bool{false, true} {
		e, now := uplift.New(missingIsZero), time.Duration(0)
		secondChoices(1, 400_000, 0.1, map[string]float64{"deep": 0, "heavy": 6}, func(r *uplift.Record) {
			now += 100 * time.Microsecond
			e.Observe(now, r)
		})
		if got := find(t, e, "s", "deep"); math.Abs(got.Uplift) > 0.25 || got.Bias != 0 {
			t.Errorf("missing is zero %v: a plan with no effect has %v", missingIsZero, got)
		}
	}
}
