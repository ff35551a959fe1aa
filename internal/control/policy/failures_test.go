package policy

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// failingPast fails a share of baselines while the plan is attempted over most times a second.
func (w *world) failingPast(most, failing float64) {
	var share float64
	w.decided = func(d choose.Decision) {
		if share *= 0.995; d.Plan != nil {
			share += 0.005
		}
	}
	w.fails = func() bool { return share*w.rate > most && w.random.Float64() < failing }
}

func (w *world) isCut() bool { return len(w.brain.cuts()) > 0 }

// badSeconds counts those in which some baseline fails.
func (w *world) badSeconds(seconds int) (bad float64) {
	for range seconds {
		if w.run(second)["failed"] > 0 {
			bad++
		}
	}
	return bad
}

func TestAPlanThatMakesBaselinesFailIsHeldBack(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate = 300
	w.failingPast(150, 0.4)
	w.run(15 * second)
	w.blames("big", "guard", "big", 0.3)
	w.succeed()
	w.within("seconds with failures, of 60", w.badSeconds(60), 0, 8)
}

func TestAGrownPlanThatMakesEveryBaselineFailIsCut(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 240
	w.failingPast(280, 1)
	w.run(15 * second)
	w.rate = 700
	w.run(5 * second)
	w.within("seconds with failures, of 15", w.badSeconds(15), 0, 0)
}

func TestFailuresThatAreNotAPlansDoingDoNotHoldItBackForGood(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, c := range map[string]struct {
		share func(at time.Duration) float64
		whole time.Duration
	}{
		"from the start": {func(time.Duration) float64 { return 0.1 }, 12 * second},
		"from later on":  {func(at time.Duration) float64 { return 0.1 * float64(min(at/(10*second), 1)) }, 40 * second},
		"in spells":      {func(at time.Duration) float64 { return 0.5 * float64(at%(10*second)/(9*second)) }, 55 * second},
	} {
		w := growing(t)
		w.rate = 240
		w.fails = func() bool { return w.random.Float64() < c.share(w.now.Sub(0)) }
		w.run(c.whole)
		w.within("attempts with failures "+name, w.run(4 * second)["attempts"], 170, 240)
	}
}

func TestFailuresThatGrowWithAPlanNeverCountAsUsual(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate = 100
	var tried bool
	w.decided = func(d choose.Decision) { tried = d.Plan != nil }
	w.fails = func() bool { return tried && w.random.Float64() < 0.015 }
	w.run(60 * second)
	w.within("the share that fails", w.run(2 * time.Minute)["failed"]/w.rate, 0, 0.005)
}

func TestPatienceIsOnlyForSpellsLikeThoseThatEarnedIt(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate = 180
	var tried bool
	w.decided = func(d choose.Decision) { tried = d.Plan != nil }
	w.fails = func() bool { return w.now.Sub(0)%(12*second) >= 10*second && (tried || w.random.Float64() < 0.2) }
	w.run(72 * second)
	w.within("the share of a spell that fails", 6*w.run(48 * second)["failed"]/w.rate, 0, 0.6)
}

func TestRareFailuresThatAreNotAPlansDoingCostLittle(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, share := range map[string]func(at time.Duration) float64{
		"a blip each minute": func(at time.Duration) float64 { return 0.3 * float64(at%time.Minute/(59750*ms)) },
		"one in 400":         func(time.Duration) float64 { return 0.0025 },
		"one in 100":         func(time.Duration) float64 { return 0.01 },
		"ever more":          func(at time.Duration) float64 { return at.Minutes() / 300 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := growing(t)
			w.rate = 180
			w.fails = func() bool { return w.random.Float64() < share(w.now.Sub(0)) }
			w.run(7 * time.Minute)
			w.within("the share with attempts", w.run(4 * time.Minute)["attempts"]/w.rate, 0.7, 1)
		})
	}
}

// This test is expected to fail: journal/bugs/bug-failed-baselines-are-no-harm.md. A store that refuses gives no warning.
func TestNoBaselineFailsBeforeAPlanIsHeldBack(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 300
	w.failingPast(150, 0.4)
	bad := w.badSeconds(15)
	knownbug.Shows(t, bad > 0, fmt.Sprintf("baselines failed in %.0f seconds", bad))
}

func TestAHealthyBurstDoesNotLowerTheUsualFailures(t *testing.T) {
	t.Parallel()
	w := newTwoServices(t, 0, 2000)
	w.home, w.rate = 100, 100
	w.fails = func() bool { return w.random.Float64()*w.rate < 6 }
	w.run(40 * second)
	w.rate = 1000
	w.run(3 * second)
	w.rate = 100
	w.run(10 * second)
	w.within("attempts", w.run(15 * second)["big"], 70, 100)
}

func TestSteadyRareFailuresBringNoCut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for seed := range uint64(40) {
		w, dice := growing(t), rand.New(rand.NewPCG(seed, 0))
		w.rate, w.fails = 300, func() bool { return dice.Float64() < 0.004 }
		for range 20 {
			if w.run(second); w.isCut() {
				t.Fatalf("with seed %d, the plan is cut: %v", seed, w.brain.cuts())
			}
		}
	}
}

func TestSteadyFailuresBringNoTrialWhenHealthyTrafficFalls(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	requests := 0
	w.fails = func() bool { requests++; return requests%int(w.rate/4) == 0 }
	w.route = func(in *choose.Input) { in.Has = func(string) bool { return false } } // The usual share is learned without plans.
	w.run(10 * second)
	w.route = nil
	w.run(10 * second)
	w.rate = 200
	for range 90 {
		if w.run(second); w.isCut() {
			t.Fatal("plans are on trial, though four requests a second fail as before")
		}
	}
}
