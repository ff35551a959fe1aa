package harm

import (
	"fmt"
	"math"
)

// believe moves the odds, by the slice's evidence and by its symptoms.
func (t *Trial) believe() {
	grew, trust := t.work.grew(), min(t.symptoms, 1)
	var some, steep, drains bool
	var trouble float64
	for _, s := range t.signals {
		p := &priors[s.kind]
		if rise, slow := s.observe(&t.work); rise > 0 {
			shares := p.symptomShapes
			if slow && rise > lastingFrom {
				shares = lastingShapes
			}
			s.stake(&t.work, trust*p.symptom, rise, t.explaining(s, rise, shares))
			some, steep = true, steep || rise > steepFrom && s.kind != loss
		}
		if s.kind != loss && s.watch.passed() && t.hold.forLatency == 1 { // Under a hold it would pass anyway.
			s.odds.scale(passedOdds)
		}
		if grew {
			s.stake(&t.work, p.growth, 0, p.shapes)
		}
		if over := s.watch.trouble(); over > 0 && s.kind != loss && s.say == 1 && s.unheard < second && t.cfg.Breaker {
			trouble, drains, s.troubled = max(trouble, over), drains || s.watch.drains() || s.watch.isDire(), true
			if s.watch.isDire() {
				t.dire = direFor
			}
		}
	}
	if t.symptoms = min(t.symptoms+1/symptomEvery, mostSymptoms); some {
		t.symptoms -= min(t.symptoms, 1) / 2
	}
	if t.yield(steep, trouble > 0); t.yields {
		trouble = 0
	}
	cleared := t.breaker.advance(trouble, drains)
	for _, s := range t.signals {
		if s.troubled && cleared > 0 {
			s.stake(&t.work, trust*clearedStake, cleared, t.explaining(s, cleared, clearedShapes))
		}
		s.troubled = s.troubled && t.breaker.open
	}
}

// explaining returns the shapes that a rise is put down to. No size is large enough for one that came with very little work.
func (t *Trial) explaining(s *signal, rise float64, shares byShape) byShape {
	if s.kind != loss && len(t.work.sets) > 0 && rise > gross && t.work.sets[0].steady*t.hold.tried < cliffUnder {
		return cliffShapes
	}
	return shares
}

// judge convicts, or lets levels grow. It reports whether it convicted.
func (t *Trial) judge(alone bool) bool {
	t.worst = suspicion{}
	blame := make([]float64, len(t.work.plans))
	for _, s := range t.signals {
		s.suspect = s.suspicion(&t.work)
		suspect := s.suspect
		if s.bet.worth >= 1 && suspect.chance >= sure {
			t.convict(s, suspect)
			return true
		}
		if s.unheard >= 5*second {
			continue
		}
		for i, guilt := range suspect.guilt {
			blame[i] = max(blame[i], guilt*suspect.chance)
		}
		if suspect.most() > t.worst.most() {
			t.worst = suspect
		}
	}
	pace := t.pace(alone)
	for i, p := range t.work.plans {
		var doubt float64
		if t.worst.guilt != nil && !t.broke {
			doubt = t.worst.most() * t.worst.guilt[i]
		}
		if doubt > retreatFrom || t.breaker.open {
			p.retreat()
		}
		if t.yields && t.cfg.Breaker { // The rival must find the work as it left it.
			continue
		}
		p.grow(pace, doubt > growUnder || p.Strikes > 0 && blame[i] > regrowUnder)
	}
	return false
}

func (t *Trial) convict(s *signal, suspect suspicion) {
	var what string
	switch s.kind {
	case body:
		what = fmt.Sprintf("%s was %.0f%% slower", s.name, 100*math.Expm1(suspect.size))
	case tail:
		what = fmt.Sprintf("the slowest requests of %s were %.0f%% slower", s.name, 100*math.Expm1(suspect.size))
	case loss:
		what = fmt.Sprintf("%s rose by %.1f%%", s.name, 100*lossUnit*suspect.size)
	}
	evidence := fmt.Sprintf("In %d turns chosen by a coin, %s with this work than without, at odds of %.0f to 1 against chance.", s.bet.tosses, what, min(s.bet.gain, 1e6))
	// Under a hold the harm was found at a share of the levels, and was larger there than that share of the whole.
	hold, size := t.hold.share(), suspect.size*t.hold.share()
	if t.hold.near {
		size = max(size, leastVisible)
	}
	if t.hold.tried < 1 { // The breaker has tripped under the hold.
		size = max(size, gross)
	}
	share := max(hold*min(harmless/size, mildestCut), deepestCut*hold)
	if t.hold.near { // It ran in about half of the slices.
		hold /= 2
	}
	for i, p := range t.work.plans {
		// Gross harm is convicted in a few tosses, which are too few to clear a plan that uses baseline's hosts.
		guilt := min(suspect.guilt[i]/sure, 1)
		if suspect.size > gross && !p.apart {
			guilt = 1
		}
		if guilt > leastGuilt/sure {
			p.convict(share, hold, max(guilt*guilt, leastGuilt), evidence)
		}
	}
	t.verdicts, t.tired, t.hold = t.verdicts+1, 0, released()
	s.bet.worth--
	for _, s := range t.signals {
		t.purse, s.watch.known = min(t.purse+s.bet.worth, mostPurse), s.watch.usual
	}
	t.forfeit()
	t.work.measure()
}
