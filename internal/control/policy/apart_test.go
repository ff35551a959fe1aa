package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// twoServices has a steady endpoint, which offers the plan "steady", beside home, which offers "big".
// Home is twice as slow while big is attempted over most times a second.
type twoServices struct {
	*world
	home, other float64
}

func newTwoServices(t *testing.T, other, most float64) *twoServices {
	w := &twoServices{world: growing(t), other: other}
	var atHome bool
	var share float64
	w.route = func(in *choose.Input) {
		plan := "big"
		if atHome = w.random.Float64()*w.rate < w.home; !atHome {
			in.Endpoint, plan = "other", "steady"
		}
		in.Has = func(name string) bool { return name == plan }
	}
	w.decided = func(d choose.Decision) {
		if !atHome {
			return
		}
		if share *= 0.98; d.Plan != nil {
			share += 0.02
		}
	}
	w.baseline = func(string) time.Duration {
		took := 100*ms + time.Duration(w.random.Int64N(int64(50*ms)))
		if atHome && share*w.home > most {
			return 2 * took
		}
		return took
	}
	return w
}

// burst lets a lull at home pass, and returns big's attempts in a second of 600 requests after it.
func (w *twoServices) burst(calm float64) float64 {
	w.home, w.rate = calm, calm+w.other
	w.run(5 * second)
	w.home, w.rate = 600, 600+w.other
	return w.run(second)["big"]
}

func TestASteadyEndpointDoesNotHideAnothersBursts(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, c := range []struct{ other, calm float64 }{{400, 20}, {1000, 0}} {
		w := newTwoServices(t, c.other, 300)
		w.burst(c.calm) // Nothing foretells the first.
		over := 0.0
		for i := range 9 {
			if w.burst(c.calm) > 300 {
				over++
			}
			if i == 7 && c.calm > 0 {
				w.succeed()
			}
		}
		w.within(fmt.Sprintf("with %+v, bursts that overloaded the store", c), over, 0, 1)
	}
}

func TestAHarmlessPlanGrowsThroughBurstsThatOthersHide(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newTwoServices(t, 400, 2000)
	for range 8 {
		w.burst(20)
	}
	w.within("attempts in a burst", w.burst(20), 450, 600)
}

func TestAPlanThatIsHeldBackInItsBurstsHoldsNoSteadyPlanToThem(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newTwoServices(t, 800, 300)
	w.cfg = w.parse(noLevers + "plans: {big: {uses: {spot: 1ms}, mode: live}, steady: {uses: {spot: 1ms}, mode: live}}")
	w.brain.SetConfig(w.now, w.cfg)
	w.hints = nil
	for range 8 {
		w.burst(20)
	}
	w.within("the steady plan's attempts", w.sums["steady"], 500, 900)
}

func TestAnotherEndpointsBurstTakesNothingFromAGrownPlan(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := newTwoServices(t, 20, 2000)
	w.home, w.rate = 400, 420
	w.run(20 * second)
	w.rate = 3400
	w.run(second)
	w.rate = 420
	w.run(12 * second)
	w.within("attempts", w.run(3 * second)["big"], 300, 420)
}
