package policy

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

const oneLever = noLevers + "plans: {big: {uses: {spot: 4ms}, mode: live}}"

// growing is a world whose one plan has room for all of its 600 requests a second.
func growing(t *testing.T) *world {
	w := newWorld(t, oneLever)
	w.clock, w.rate = true, 600
	return w
}

func TestWhatAPlanHasShownOutlastsAnOutageAndALeaderButNotItsVersion(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.within("attempts at the start", w.run(4 * second)["attempts"], 20, 150)
	w.blames("big", "ramping", "big", 0.5)
	w.run(15 * second)
	whole := w.run(2 * second)["attempts"]
	w.within("attempts once it has grown", whole, 450, 600)

	w.cutOff = true
	w.run(6 * second)
	w.cutOff, w.brain = false, New(w.cfg, w.saved, w.now, 2)
	w.setGates(w.gates...)
	w.run(4 * second)
	w.within("attempts after an outage", w.run(second)["attempts"]/whole, 0.85, 1.15)

	first := w.cfg
	w.cfg = w.parse(strings.Replace(oneLever, "mode:", "version: next, mode:", 1))
	w.brain.SetConfig(w.now, w.cfg)
	w.run(2 * second)
	w.within("a new version's attempts", w.run(second)["attempts"], 20, 250)

	w.cfg = first
	w.brain.SetConfig(w.now, w.cfg)
	w.run(6 * second)
	w.within("attempts after a rollback", w.run(second)["attempts"]/whole, 0.85, 1.15)
}

func TestAPlanThatDoesNotRunShowsNothing(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.ending = func(*choose.Input, choose.Decision) choose.Reason { return choose.NoDispatcher }
	w.run(10 * second)
	w.within("attempts", w.run(second)["attempts"], 0, 150)
}

func TestTrafficTooThinToShowAnythingGetsItsWorkAtOnce(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 180
	w.run(5 * second)
	w.within("the share that attempts", w.run(second)["attempts"]/w.rate, 0.75, 1)
}

func TestAFleetThatStallsByItselfStillGrows(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.baseline = func(string) time.Duration {
		if w.now.Sub(0)%(6*second) > 5*second {
			return 3 * w.usual()
		}
		return w.usual()
	}
	w.run(35 * second)
	w.within("attempts", w.run(3 * second)["attempts"], 400, 600)
}

func TestAHiccupThatRecursDoesNotHoldAPlanDownForGood(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.baseline = func(string) time.Duration {
		took := 100*ms + time.Duration(w.random.Int64N(int64(50*ms)))
		if w.now.Sub(0)%(30*second)/second == 4 {
			return took * 3 / 2
		}
		return took
	}
	w.run(82 * second)
	w.within("attempts", w.run(2 * second)["attempts"], 400, 600)
}

func TestTopBiddersThatCannotRunDoNotKeepTheRestOut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate, w.hints["rich"]["big"] = 340, 200
	w.ending = func(in *choose.Input, _ choose.Decision) choose.Reason {
		return map[string]choose.Reason{"rich": choose.NoCapacity, "poor": choose.Enhanced}[in.Segment]
	}
	w.run(40 * second)
	w.within("the attempts that can run", w.run(2 * second)["poor"], 120, 200)
}

func TestADearPlanStartsBesideAFarCheaperOne(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.cfg = w.parse(strings.Replace(oneLever, "plans: {", "plans: {tweak: {uses: {spot: 1us}, mode: live, users: 1%}, ", 1))
	w.brain.SetConfig(w.now, w.cfg)
	w.hints = nil
	w.run(12 * second)
	w.within("its attempts", w.run(second)["big"], 200, 600)
}

// Only their ceilings hold back clients that know of no toll.
func TestExplainCountsOlderClientsOnce(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.run(4 * second)
	for key, n := range w.brain.traffic.endings {
		if key.reason == choose.LowValue {
			delete(w.brain.traffic.endings, key)
			w.brain.traffic.endings[ending{key.segment, "big", choose.Ramping}] += n
		}
	}
	var all float64
	for _, c := range w.explain("big").Constraints {
		all += c.Share
	}
	w.within("the share kept out", all, 0.5, 1.05)
}

// A slowdown that comes as a plan grows looks like the plan's doing, whoever caused it.
func TestASlowdownThatIsNotThePlansDoingDoesNotDelayItsStart(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.baseline = func(string) time.Duration {
		took := 100*ms + time.Duration(w.random.Int64N(int64(50*ms)))
		if w.now.Sub(0)/second == 4 {
			return took * 3 / 2
		}
		return took
	}
	w.run(22 * second)
	w.within("attempts", w.run(2 * second)["attempts"], 400, 600)
}
