package meter

import (
	"math"
	"time"
)

const (
	// healthyFinish is the share of its parts that a sound gate finishes, even when
	// overbooked. Below it, the gate's capacity counts in proportion.
	healthyFinish = 0.7
	// healthMemory is how long a gate's record lasts, and healthPrior is how many
	// finished parts it starts with, so that an idle gate is trusted again.
	healthMemory = time.Second
	healthPrior  = 4
	// A plan whose record has faded under leastParts no longer speaks for the gate.
	leastParts = 0.1
)

// health is how each plan's recent parts have ended at a gate.
type health map[string]endings

type endings struct{ parts, finished float64 }

func (h *health) count(plan string, finished bool) {
	if *h == nil {
		*h = health{}
	}
	e, known := (*h)[plan]
	if e.parts++; finished {
		e.finished++
	}
	if known || len(*h) < maxEntries {
		(*h)[plan] = e
	}
}

// share is how much of the gate's capacity counts. A plan's failures may be the
// plan's own, so the gate is judged by the plan that has finished most here.
func (h health) share() float64 {
	var best endings
	for _, e := range h {
		if e.finished > best.finished || e.finished == best.finished && e.parts > best.parts {
			best = e
		}
	}
	return min(1, (best.finished+healthPrior)/(best.parts+healthPrior)/healthyFinish)
}

func (h health) fade(span time.Duration) {
	keep := math.Exp(-span.Seconds() / healthMemory.Seconds())
	for plan, e := range h {
		if h[plan] = (endings{e.parts * keep, e.finished * keep}); e.parts*keep < leastParts {
			delete(h, plan)
		}
	}
}
