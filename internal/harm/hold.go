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
	// tripped says that the breaker has lowered it. tried is what it was when the breaker then opened again, or 1.
	tripped bool
	tried   float64
	// forLoss is what the model says.
	forLoss float64
}

func released() hold { return hold{forLatency: 1, tried: 1, forLoss: 1} }

func (h *hold) share() float64 { return min(h.forLatency, h.forLoss) }

// seekHold takes a slice. A scope with no breaker hears too late to seek, and leaves that to those that have one.
func (t *Trial) seekHold(tossed arm) {
	if !t.cfg.Breaker || t.broke || t.yields {
		t.hold = released()
		return
	}
	h := &t.hold
	h.forLoss = min(h.forLoss*math.Exp2(1/lossHoldDoubles), 1)
	// excess is the most by which the slice's wait was longer than a test needs it to be.
	excess, feared := 0.0, false
	for _, s := range t.signals {
		switch doubt := s.suspect.most(); {
		case s.unheard >= second:
		case s.kind == loss && doubt > lossHoldFrom:
			h.forLoss = min(h.forLoss, max(lossNoises*s.suspect.noise/s.suspect.size, firstLevel))
		case s.kind != loss && s.say == 1 && (doubt > tests[0].from || h.forLatency < 1):
			if feared = feared || doubt > tests[0].from; !s.now.paused && s.now.noise > 0 {
				over := s.now.level - max(s.watch.usual, slices.Min(s.watch.latest[:]))
				excess = max(excess, math.Expm1(over)/math.Expm1(max(leastVisible, visibleNoises*s.forecast.noticeable(0))))
			}
		}
	}
	// Only a slice that had work moves it, and from the dose of that slice, since later ones are not yet read.
	switch dose := t.work.dose(); {
	case t.breaker.open:
		// The longer a queue takes to drain, beside the moment that it had to fill, the less room it has.
		if t.breaker.age == 0 {
			if h.tried = 1; h.tripped {
				h.tried = h.forLatency
			}
		}
		h.forLatency, h.near, h.tripped = max(h.tried*max(takesHold/max(t.breaker.age+1, takesHold)/2, firstLevel), leastLevel), h.tried < 1, true
	case t.breaker.excused > 0 && !feared: // The trouble has outlasted the breaker.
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
