package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// besideAStore makes baseline twice as slow while the plan is attempted over most times a second.
func (w *world) besideAStore(most float64) {
	var share float64
	w.decided = func(d choose.Decision) {
		if share *= 0.98; d.Plan != nil {
			share += 0.02
		}
	}
	w.baseline = func(string) time.Duration {
		took := 100*ms + time.Duration(w.random.Int64N(int64(50*ms)))
		if share*w.rate > most {
			return 2 * took
		}
		return took
	}
}

// burst lets a lull pass, and returns the attempts in a second of 1,500 requests after it.
func (w *world) burst(calm float64) float64 {
	w.rate = calm
	w.run(5 * second)
	w.rate = 1500
	return w.run(second)["attempts"]
}

func TestBurstsBetweenLullsDoNotPassTheSafeStart(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.besideAStore(600)
	w.burst(100) // Nothing foretells the first.
	over := 0.0
	for i := range 9 {
		if w.burst(100) > 600 {
			over++
		}
		if i == 7 {
			w.succeed()
		}
	}
	w.within("bursts that overloaded the store", over, 0, 1)
}

func TestAHarmlessPlanGrowsThroughBursts(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.besideAStore(2000)
	for range 8 {
		w.burst(100)
	}
	w.within("attempts in a burst", w.burst(100), 700, 1500)
}

func TestOnlyABurstThatSlowedBaselineHoldsAGrownPlanBack(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for most, want := range map[float64][2]float64{600: {0, 0.4}, 2000: {0.5, 1}} {
		for _, calm := range []float64{100, 240} {
			w := growing(t)
			w.besideAStore(most)
			w.rate = calm
			w.run(8 * second)
			w.burst(calm)
			w.within(fmt.Sprintf("after %v a second, beside a store for %v, the share of the next burst", calm, most), w.burst(calm)/w.rate, want[0], want[1])
		}
	}
}

// This test is expected to fail: journal/bugs/bug-bursts-bypass-safe-start.md. A level admits a share, and new terms come too late.
func TestAFirstBurstKeepsToWhatALullHasShown(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 100
	w.run(10 * second)
	attempts := w.burst(100)
	knownbug.Shows(t, attempts > 600, fmt.Sprintf("%.0f attempts in a second, where 100 were shown harmless", attempts))
}

func TestAHarmedFirstBurstIsNeitherShownNorTheReference(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, calm := range []float64{20, 200} {
		w := newTwoServices(t, 0, 300)
		w.home, w.rate = calm, calm
		w.run(10 * second)
		w.burst(calm)
		over := 0.0
		for range 7 {
			if w.burst(calm) > 300 {
				over++
			}
		}
		w.within(fmt.Sprintf("after %v a second, bursts that overloaded the store", calm), over, 0, 1)
	}
}

func TestBurstsThatOutbidTheLullDoNotPassTheSafeStart(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, c := range []struct{ other, calm float64 }{{0, 100}, {400, 0}} {
		w := newTwoServices(t, c.other, 300)
		size := 1.0
		w.hints, w.size = nil, func() float64 { return size }
		over := 0.0
		for range 8 {
			w.home, w.rate = c.calm, c.calm+c.other
			w.run(10 * second)
			w.home, w.rate, size = 1000, 1000+c.other, 0.8*size
			if w.run(second)["big"] > 500 {
				over++
			}
		}
		w.within(fmt.Sprintf("with %+v, bursts of which most attempted the plan", c), over, 0, 1) // Nothing foretells the first.
	}
}

func TestAHarmedBurstAtANearlyIdleEndpointIsNotShown(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, c := range []struct{ other, calm float64 }{{60, 2}, {240, 30}} {
		w := newTwoServices(t, c.other, 300)
		route := w.route
		w.route = func(in *choose.Input) {
			route(in)
			in.Has = nil
		}
		w.home, w.rate = 40, 40+c.other
		w.run(15 * second)
		w.burst(c.calm)
		over := 0.0
		for range 5 {
			if w.burst(c.calm) > 300+c.other {
				over++
			}
		}
		w.within(fmt.Sprintf("with %+v, bursts that overloaded the store", c), over, 0, 1)
	}
}

func TestMaxCoverageBindsAnOldSDKInALull(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.set(oneLever + "\nsegments: {rich: {max_coverage: 10%}}")
	w.oldSDK, w.segment = true, func() string { return "rich" }
	w.burst(100)
	w.rate = 100
	w.run(10 * second)
	w.within("coverage", w.run(20 * second)["rich"]/w.rate, 0.03, 0.12)
}

func TestALullTakesNoMoreFromASegmentThatIsAlreadyUnderItsShare(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.set(oneLever + "\nsegments: {rich: {max_coverage: 10%}}")
	w.segment = func() string { return "rich" }
	w.burst(100)
	w.rate = 100
	w.run(10 * second)
	const want = 0.1
	w.within("coverage", w.run(20 * second)["rich"]/w.rate, 0.6*want, 1.2*want)
}

func TestALullLeavesASegmentThatDoesNotOfferThePlanItsBestRequests(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.set(oneLever + "\nsegments: {rich: {max_coverage: 60%}}")
	w.segment = func() string { return []string{"rich", "poor"}[w.random.IntN(2)] }
	w.route = func(in *choose.Input) { in.Has = func(string) bool { return in.Segment != "rich" } }
	w.burst(100)
	w.rate = 100
	w.run(10 * second)
	w.within("the share passed over at random", named(w.out.Terms.Segments, "rich").Skip, 0, 0)
}
