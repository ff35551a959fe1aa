package peers

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/lanternfeed"
	"github.com/lanternfeed/ebb/lanternfeed/ranking"
)

// noisy returns a request's hints, and the user's factor that they hide.
func noisy(random *rand.Rand, unit float64) (hints [ranking.NumPlans]float64, user float64) {
	factor := func(sigma float64) float64 { return math.Exp(sigma*random.NormFloat64() - sigma*sigma/2) }
	user = factor(0.6)
	for plan, uplift := range [...]float64{0, 1, 1.2, 1.8} {
		hints[plan] = unit * uplift * user * factor(0.45)
	}
	return hints, user
}

func TestPooledHintsErrLess(t *testing.T) {
	random, p := rand.New(rand.NewPCG(1, 1)), hintPool{}
	var own, pooled float64
	for range 10_000 {
		hints, user := noisy(random, 1)
		own += math.Abs(hints[ranking.Heavy] - user)
		pooled += math.Abs(p.pool("", hints)[ranking.Heavy] - user)
	}
	if pooled > 0.7*own {
		t.Errorf("the error is %.0f pooled, and %.0f alone", pooled, own)
	}
}

func TestThresholdsFillTheAllowanceInAnyUnitOfValue(t *testing.T) {
	for _, unit := range []float64{1e-3, 1e3} {
		random, c := rand.New(rand.NewPCG(1, 1)), newChooser(Setting{Replicas: 1, Shards: 0.5, Serving: 0.2}, standardFleet())
		var used amounts
		const settling, counted = 3000, 20_000
		for i := range settling + counted {
			r := lanternfeed.Request{Request: ranking.Request{Size: 1}}
			r.Hints, _ = noisy(random, unit)
			for res, use := range c.choose(&r).use {
				if i >= settling {
					used[res] += use / counted / c.allowance[res]
				}
			}
		}
		for res, share := range used {
			// The other two run out before the shards and the cap do.
			if binds := resource(res) == replicaCPU || resource(res) == servingCPU; share > 1.05 || binds && share < 0.95 {
				t.Errorf("unit %v: resource %d got %.2f of its allowance", unit, res, share)
			}
		}
	}
}
