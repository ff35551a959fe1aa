package policy

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// succeed replaces the leader at once.
func (w *world) succeed() {
	w.brain = New(w.cfg, w.saved, w.now, 2)
	w.setGates(w.gates...)
}

func (w *world) set(text string) {
	w.cfg = w.parse(text)
	w.brain.SetConfig(w.now, w.cfg)
}

func TestAShadowPlansForecastIsNotHeldToTheFirstAllowance(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.set(strings.Replace(oneLever, "live", "shadow", 1))
	w.run(4 * second)
	w.within("the forecast", w.status("big").Target, 0.9, 1)
	w.blames("big", "mode", "big", 0.9)
}

func TestAPlanGetsARoundOfQuietPeriodsWhenItReallyRuns(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 300
	few := strings.Replace(oneLever, "mode:", "users: 5%, mode:", 1)
	rounds := func(when string, d time.Duration, least, most float64) {
		t.Helper()
		w.within("rounds "+when, w.run(d)["quiet"]*d.Seconds()/(0.05*w.rate*roundPeriods*0.24), least, most)
	}
	w.set(strings.Replace(few, "live", "shadow", 1))
	rounds("in shadow", 8*second, 0, 0)
	w.set(few)
	rounds("once it is live", 16*second, 0.5, 2.5)
	w.succeed()
	rounds("under a new leader", 8*second, 0, 0)
	w.set(strings.Replace(few, "mode:", "version: next, mode:", 1))
	for !w.saved.RoundOwed && w.now.Sub(0) < time.Minute {
		w.run(worldStep)
	}
	w.succeed()
	rounds("for a new version, though the leader changes", 12*second, 0.5, 3.5)
}

func TestAPlanThatHasNeverRunEarnsNoAllowance(t *testing.T) {
	t.Parallel()
	for _, reason := range []choose.Reason{choose.NoDispatcher, choose.Failed} {
		w := growing(t)
		w.ending = func(*choose.Input, choose.Decision) choose.Reason { return reason }
		w.run(12 * second)
		w.within("the allowance after "+reason.String(), w.brain.mostAttempts(w.brain.plans[0]), 0, 100)
	}
}

func TestAnAllowanceThatWasEarnedInVainIsLostWhenItRuns(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.ending = func(*choose.Input, choose.Decision) choose.Reason {
		if w.now.Sub(0) < 18*second && w.random.IntN(12) > 0 {
			return choose.NoDispatcher
		}
		return choose.Enhanced
	}
	w.run(16 * second)
	w.within("attempts in vain", w.run(2 * second)["attempts"], 450, 600)
	w.run(2 * second)
	w.within("attempts once they run", w.run(second)["attempts"], 100, 400)
	w.run(8 * second)
	w.within("attempts once they have grown", w.run(second)["attempts"], 450, 600)
}

// locking is a world whose plan, for a share of 1,000 requests a second, locks a store that baseline reads for 15 ms.
func locking(t *testing.T, users string) *world {
	w := growing(t)
	w.rate, w.hints = 1000, nil
	var locked time.Duration
	w.decided = func(d choose.Decision) {
		if locked = max(locked-ms, 0); d.Plan != nil {
			locked += 15 * ms
		}
	}
	w.baseline = func(string) time.Duration { return 31*ms + time.Duration(w.random.Int64N(int64(4*ms))) + locked }
	w.set(strings.Replace(oneLever, "mode:", "users: "+users+", mode:", 1))
	return w
}

func TestACutReachesAPlanThatUsesLittleOfItsPool(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := locking(t, "4%")
	w.run(40 * second)
	w.within("attempts, of 34", w.run(5 * second)["attempts"], 0, 15)
}

// This test is expected to fail: journal/bugs/bug-first-quiet-round-spent-in-shadow.md.
func TestHarmToOnlyTheSlowestFewPercentIsCut(t *testing.T) {
	t.Parallel()
	w := locking(t, "0.5%")
	w.run(25 * second)
	knownbug.Shows(t, w.brain.Status(w.now).GuardLimit == 1, "baseline's p99 is a third up, and nothing is cut")
}
