package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// These tests ask of the trial what the guards of version 0.5 were asked: journal/changed-tests-of-0.6.md.

// This test is expected to fail.
func TestGrowthThatWasEarnedInVainIsLostWhenAPlanRuns(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.ending = func(*choose.Input, choose.Decision) choose.Reason {
		if w.now.Sub(0) < 18*second && w.random.IntN(12) > 0 {
			return choose.NoDispatcher
		}
		return choose.Enhanced
	}
	w.run(20 * second)
	attempts := w.run(second)["attempts"]
	w.run(8 * second)
	w.within("attempts once they have grown", w.run(second)["attempts"], 450, 600)
	knownbug.Shows(t, attempts > 400, fmt.Sprintf("%.0f attempts run in a second, where 50 were shown harmless", attempts))
}

func TestASlowdownThatStaysWithoutThePlansDoesNotKeepThemDown(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, slower := range []float64{1.15, 1.3, 2} {
		w := growing(t)
		w.baseline = func(string) time.Duration {
			took := 100*ms + time.Duration(w.random.Int64N(int64(50*ms)))
			if w.now.Sub(0) > 7*second {
				return time.Duration(slower * float64(took))
			}
			return took
		}
		w.run(30 * second)
		w.within(fmt.Sprintf("the plan's share beside a baseline %v times as slow", slower), w.run(40 * second)["attempts"]/w.rate, 0.9, 1)
	}
}

// This test is expected to fail. It fails outright if the cut stays for good.
func TestAFleetThatFallsQuietIsNotLeftCut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w, harmed := growing(t), true
	w.rate = 150
	convicting(w, &harmed)
	w.rate, harmed = 100, false
	var took time.Duration
	for ; w.isCut(); took += second {
		if w.run(second); took > 20*time.Minute {
			t.Fatalf("it still has the cuts %v", w.brain.cuts())
		}
	}
	knownbug.MayShow(t, took > 70*second, fmt.Sprintf("its cut outlasts the harm by %v", took))
}

// This test is expected to fail. What an earlier release held a plan to is no longer read.
func TestAPlanThatTheLastReleaseHeldBackGrowsSlowly(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.run(18 * second)
	w.saved.Plans[0].Level, w.saved.Terms.Trial = nil, nil
	w.succeed()
	w.run(3 * second)
	attempts := w.run(second)["attempts"]
	knownbug.MayShow(t, attempts > 300, fmt.Sprintf("it has %.0f attempts of 600 in its fourth second", attempts))
}
