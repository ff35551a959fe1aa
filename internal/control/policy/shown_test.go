package policy

import (
	"strings"
	"testing"
	"time"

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

func TestAPlanThatHasNeverRunDoesNotGrow(t *testing.T) {
	t.Parallel()
	for _, reason := range []choose.Reason{choose.NoDispatcher, choose.Failed} {
		w := growing(t)
		w.ending = func(*choose.Input, choose.Decision) choose.Reason { return reason }
		w.run(12 * second)
		w.within("attempts after "+reason.String(), w.run(4 * second)["attempts"], 0, 100)
	}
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

func TestHarmToOnlyTheSlowestFewPercentIsCut(t *testing.T) {
	t.Parallel()
	w := locking(t, "0.5%")
	w.run(25 * second)
	if len(w.brain.trial.Convicted()) == 0 {
		t.Error("baseline's p99 is a third up, and nothing is cut")
	}
}
