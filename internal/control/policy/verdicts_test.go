package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// convicting returns once the trial has cut the plan. It slows by three quarters the requests that attempt it, of those that are harmed.
func convicting(w *world, harmed *bool) {
	var planned bool
	w.decided = func(d choose.Decision) { planned = d.Plan != nil }
	w.baseline = func(string) time.Duration {
		if planned && *harmed {
			return w.usual() * 7 / 4
		}
		return w.usual()
	}
	for i := 0; len(w.brain.trial.Convicted()) == 0; i++ {
		if w.run(second); i == 120 {
			w.Fatal("the plan was never convicted")
		}
	}
}

func TestAVerdictOutlastsALeaderAndARollback(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 150
	convicting(w, new(true))
	w.run(second)
	first, cut := w.cfg, w.run(3 * second)["attempts"]
	w.within("the share that attempts", cut/w.rate, 0, 0.5)
	w.set(noLevers + "plans: {big: {uses: {spot: 4ms}, version: next, mode: live}}")
	if w.run(3 * second); w.isCut() {
		t.Errorf("a new version has the cuts %v", w.brain.cuts())
	}
	w.succeed()
	w.cfg = first
	w.brain.SetConfig(w.now, w.cfg)
	if attempts := w.run(10 * second)["attempts"]; attempts > 1.3*cut || len(w.brain.trial.Convicted()) == 0 {
		t.Errorf("it had %.0f attempts a second and has %.0f, with the cuts %v", cut, attempts, w.brain.cuts())
	}
}

// This test is expected to fail: journal/what-the-trial-replaced.md.
func TestAVerdictLeavesAPlanItsBestRequests(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	convicting(w, new(true))
	w.run(2 * second)
	got := w.run(10 * second)
	knownbug.Shows(t, got["poor"] > got["rich"]/2, fmt.Sprintf("%.0f attempts are of poor requests, and %.0f of rich ones", got["poor"], got["rich"]))
}

// This test is expected to fail: journal/what-the-trial-replaced.md.
func TestAPlanThatSlowsASmallEndpointIsCutThereAlone(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate = 150
	convicting(w, w.withSmallEndpoint(true))
	w.run(2 * second)
	share := w.run(5 * second)["attempts"] / w.rate
	knownbug.Shows(t, share < 0.6, fmt.Sprintf("%.0f%% of all requests attempt it", 100*share))
}

// slowsLate makes baseline up to half slower, by the share of requests that attempted the plan so long before.
func (w *world) slowsLate(delay time.Duration) {
	const bin = 100 * ms
	attempts := map[time.Duration]float64{}
	w.decided = func(d choose.Decision) {
		if d.Plan != nil {
			attempts[w.now.Sub(0)/bin]++
		}
	}
	w.baseline = func(string) time.Duration {
		return time.Duration(float64(w.usual()) * (1 + 0.5*attempts[(w.now.Sub(0)-delay)/bin]/(w.rate*bin.Seconds())))
	}
}

func TestHarmThatComesASecondAfterItsWorkIsCut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := growing(t)
	w.rate = 1000
	w.run(20 * second)
	w.slowsLate(second)
	w.run(45 * second)
	w.within("the share that attempts", w.run(time.Minute)["attempts"]/w.rate, 0, 0.4)
}

// This test is expected to fail: journal/what-the-trial-replaced.md.
func TestLateHarmThatIsThereFromTheStartIsCut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	var share float64
	for delay := second; delay <= 3*second && share <= 0.4; delay += second / 2 {
		w := growing(t)
		w.rate = 1000
		w.slowsLate(delay)
		w.run(30 * second)
		share = w.run(30 * second)["attempts"] / w.rate
	}
	knownbug.Shows(t, share > 0.4, fmt.Sprintf("%.0f%% of the requests still attempt the plan", 100*share))
}
