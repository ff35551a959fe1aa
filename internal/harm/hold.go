package harm

import (
	"math"
	"slices"
)

// A hold is the share of their levels that plans are tested at. It seeks the least that shows the harm,
// since one slice at the whole level can fill a queue for a second, and a lower one proves as much.
type hold struct {
	// forLatency is found by trying, as a queue shows nothing under its capacity. near says that it has shown something.
	forLatency float64
	near       bool
	// tripped says that the breaker has lowered it. ran is the dose of the last slice with work, and tried what that was when the breaker last opened.
	tripped    bool
	ran, tried float64
	// idle counts the slices since the last with any work, or with the breaker open.
	idle float64
	// forLoss is what the model says.
	forLoss float64
}

func released() hold { return hold{forLatency: 1, ran: 1, tried: 1, forLoss: 1} }

func (h *hold) share() float64 { return min(h.forLatency, h.forLoss) }

// seeks reports whether latency has lowered it.
func (h *hold) seeks() bool { return h.near || h.tripped }

// seekHold takes a slice. A scope with no breaker hears too late to seek, and leaves that to those that have one.
func (t *Trial) seekHold(tossed arm) {
	if !t.cfg.Breaker {
		return
	}
	h, dose := &t.hold, t.work.dose()
	if h.idle++; dose > 0 || t.work.steady() == 0 || t.breaker.open {
		h.idle = 0
	}
	if dose > 0 && tossed == allOn {
		h.ran = dose
	}
	h.forLoss = min(h.forLoss*math.Exp2(1/lossHoldDoubles), 1, t.lossHold())
	excess, feared := t.excess()
	// It rises only by rungs, and from the dose of a slice that had work, since later ones are not yet read.
	switch {
	case t.breaker.open && (!t.broke || t.dire > 0):
		if t.breaker.age == 0 {
			h.tried = min(h.ran/0.9, 1) // Levels are rounded.
		}
		// The longer a queue takes to drain, beside the moment that it had to fill, the less room it has.
		share := max(takesHold/max(t.breaker.age+1, takesHold)/2, firstLevel)
		if t.breaker.peak > nearlyFailed {
			share = firstLevel
		}
		h.forLatency, h.near, h.tripped = max(h.tried*share, leastLevel), false, true
	case h.idle > idleFor: // The work may have become far more harmful unseen.
		h.forLatency = min(h.forLatency, idleHold)
	case t.breaker.excused > 0 && !feared && h.tried == 1 && h.tripped && t.dire <= 0: // The trouble has outlasted the breaker.
		h.forLatency = 1
	case tossed != allOn || dose < min(h.forLatency, firstLevel)/2:
	case excess > 1:
		h.forLatency, h.near = min(h.forLatency, max(dose/min(excess, farRung), leastLevel)), true
	case h.near && feared:
		h.forLatency = min(max(h.forLatency, dose*nearRung), 1)
	default:
		h.forLatency = min(max(h.forLatency, dose*farRung), 1)
	}
	if h.forLatency == 1 {
		h.near, h.tripped, h.tried = false, false, 1
	}
}

func (t *Trial) lossHold() float64 {
	hold := 1.0
	for _, s := range t.signals {
		if s.kind == loss && s.unheard < second && s.suspect.most() > lossHoldFrom && !t.broke {
			hold = min(hold, max(lossNoises*s.suspect.noise/s.suspect.size, firstLevel))
		}
	}
	return hold
}

// excess is the most by which the slice's wait was longer than a test needs it to be. feared says that latency is in doubt.
func (t *Trial) excess() (excess float64, feared bool) {
	for _, s := range t.signals {
		doubted := s.suspect.most() > tests[0].from
		if s.kind == loss || s.say < 1 || s.unheard >= second || t.broke || t.yields || !doubted && t.hold.forLatency == 1 {
			continue
		}
		if feared = feared || doubted; !s.now.paused && s.now.noise > 0 {
			over := s.now.level - max(s.watch.usual, slices.Min(s.watch.latest[:]))
			excess = max(excess, math.Expm1(over)/math.Expm1(max(leastVisible, visibleNoises*s.forecast.noticeable(0))))
		}
	}
	return excess, feared
}
