package policy

import (
	"flag"
	"time"
)

var tracing = flag.Bool("cuts", false, "log the first plan's limit, the schedule and the cuts at each step")

func (w *world) trace(turn int) {
	if !*tracing || turn%int(step/worldStep) != 0 || len(w.brain.plans) == 0 {
		return
	}
	p := w.brain.plans[0]
	w.Logf("%v: at most %.0f of %.0f attempt, under %v and %v", time.Duration(w.now), w.brain.mostAttempts(p), w.rate, w.brain.trial.Terms().Phases, w.brain.cuts())
}
