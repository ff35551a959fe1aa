package policy

import (
	"flag"
	"time"
)

var tracing = flag.Bool("cuts", false, "log the first plan's attempts, its limit and the cuts at each step")

func (w *world) trace(turn int) {
	if !*tracing || turn%int(step/worldStep) != 0 || len(w.brain.plans) == 0 {
		return
	}
	p := w.brain.plans[0]
	w.Logf("%v: %.0f of %.0f attempt, at most %.0f %v", time.Duration(w.now), p.trying, w.rate, w.brain.mostAttempts(p), w.brain.cuts())
}
