package policy

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// guarded is a world with a trial, whose baseline takes slow(busy) times as long, where
// busy is the share of the last few dozen requests that attempted a plan.
func guarded(t *testing.T, slow func(w *world, busy float64) float64) *world {
	w := newWorld(t, twoLevers)
	w.clock = true
	var busy, attempts float64
	w.baseline = func(string) time.Duration {
		busy += (min(math.Abs(w.sums["attempts"]-attempts), 1) - busy) / 20
		attempts = w.sums["attempts"]
		return time.Duration(float64(w.usual()) * slow(w, busy))
	}
	return w
}

// The governor may rest a plan altogether, so what is left of it is measured past the end of a rest.
func TestHarmAtFrontEndsIsCutAndWorkComesBack(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	harm := 0.0
	w := guarded(t, func(_ *world, busy float64) float64 { return 1 + harm*busy })
	w.run(15 * second)
	free := w.run(5 * second)["attempts"]

	harm = 1
	w.run(20 * second)
	w.within("attempts under harm", w.run(5 * second)["attempts"]/free, 0.02, 0.4)
	w.within("the cutoff under harm, over the p99 with none", millis(w.cutoff())/60, 0.8, 1)
	w.blames("big", "guard", "big", 0.3)

	w.brain = New(w.cfg, w.saved, w.now, 2)
	w.setGates(w.gates...)
	w.within("a successor's attempts", w.run(30 * second)["attempts"]/free, 0.02, 0.4)

	harm = 0
	w.run(90 * second)
	w.within("attempts once it has passed", w.run(5 * second)["attempts"]/free, 0.85, 1.3)
}

func TestTheTrialIsCheapAndCalmWhenLoadMoves(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, slow := range map[string]func(seconds float64) float64{
		"steady": func(float64) float64 { return 1 },
		"ramp":   func(s float64) float64 { return 1 + s/30 },
		"steps":  func(s float64) float64 { return 1 + 0.5*float64(int(s/3.7)%2) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := guarded(t, func(w *world, _ float64) float64 { return slow(time.Duration(w.now).Seconds()) })
			w.run(10 * second)
			var off float64
			w.decided = func(d choose.Decision) {
				if d.Reason == choose.Throttled {
					off++
				}
			}
			for range 24 {
				if w.run(5 * second); len(w.brain.trial.Convicted()) > 0 {
					t.Fatalf("a false alarm at %v", time.Duration(w.now))
				}
			}
			w.within("the share of requests that tests kept from a plan", off/w.rate/120, 0.001, 0.02)
		})
	}
}

// attemptsOnARamp returns the attempts a second, from 20 s to 120 s, of plans that start while the fleet slows by itself, and the seconds with a cut.
func attemptsOnARamp(t *testing.T) (attempts, cut float64) {
	w := guarded(t, func(w *world, _ float64) float64 { return 1 + time.Duration(w.now).Seconds()/30 })
	w.run(20 * second)
	for range 100 {
		if attempts += w.run(second)["attempts"] / 100; w.isCut() {
			cut++
		}
		for _, c := range w.brain.cuts() {
			if c.State != "probing" {
				t.Fatalf("a harmless plan is blamed at %v: %v", time.Duration(w.now), c)
			}
		}
	}
	return attempts, cut
}

func TestPlansGrowWhileTheFleetSlowsByItself(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	if attempts, _ := attemptsOnARamp(t); attempts < 580 {
		t.Errorf("plans had %.0f attempts a second, want at least 580", attempts)
	}
}

// This test is expected to fail. It asks for what version 0.3 did: journal/bugs/bug-guards-lost-with-the-governor.md.
func TestAFleetThatSlowsByItselfIsNeverCut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	attempts, cut := attemptsOnARamp(t)
	knownbug.Shows(t, attempts < 660 || cut > 0, fmt.Sprintf("probes take %.0f s of 100, and leave %.0f attempts a second", cut, attempts))
}

func (w *world) twoSpeeds(rate, slowShare float64) {
	w.rate = rate
	w.usual = func() time.Duration {
		if w.random.Float64() < slowShare {
			return 45 * ms
		}
		return 5 * ms
	}
}

func stallingEvery(t *testing.T, every time.Duration, harm *float64) *world {
	var stallAt mono.Time
	return guarded(t, func(w *world, busy float64) float64 {
		if w.now > stallAt.Add(150*ms) {
			stallAt = w.now.Add(time.Duration(float64(every) * (0.5 + w.random.Float64())))
		}
		if w.now >= stallAt {
			return 4 * (1 + *harm*busy)
		}
		return 1 + *harm*busy
	})
}

// Shared machines stall now and then, whatever they run, and a cache that mostly hits gives a baseline two speeds.
func TestANoisyBaselineIsCutOnlyForHarm(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	test := func(name string, within time.Duration, build func(t *testing.T, harm *float64) *world) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var harm, free float64
			w := build(t, &harm)
			for range 24 {
				if free = w.run(5 * second)["attempts"]; w.isCut() {
					t.Fatalf("a false alarm at %v", time.Duration(w.now))
				}
			}
			harm = 1
			w.run(within)
			w.within("attempts under harm", w.run(5 * second)["attempts"]/free, 0, 0.6)
		})
	}
	for _, every := range []time.Duration{700 * ms, 1300 * ms} {
		test(every.String(), 40*second, func(t *testing.T, harm *float64) *world { return stallingEvery(t, every, harm) })
	}
	for _, slowShare := range []float64{0.0625, 0.11, 0.14, 0.5} {
		for _, rate := range []float64{300, 800} {
			test(fmt.Sprint(slowShare, rate), 30*second, func(t *testing.T, harm *float64) *world {
				w := guarded(t, func(_ *world, busy float64) float64 { return 1 + *harm*busy })
				w.twoSpeeds(rate, slowShare)
				return w
			})
		}
	}
}
