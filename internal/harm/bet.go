package harm

import "slices"

// A bet is on guessing the coin from one signal. Its worth is a martingale if extra work does nothing to that signal,
// whatever else does, since the guess is then independent of the toss.
type bet struct {
	worth float64
	// tosses counts those since it was last losing, and gain is the factor by which they have multiplied it.
	tosses int
	gain   float64
	turn   *guess
}

// guess is what was known before a turn's toss, and the signal's observations since.
type guess struct {
	forecast     forecast
	odds         odds
	observations []observation
}

// open notes what is known before a turn. It bets on the harmful effects, in proportion to their odds.
func (s *signal) open(w *work) {
	g := &guess{forecast: s.forecast.clone(), odds: slices.Clone(s.odds)}
	var most float64
	for i := range g.odds {
		for k := range sizes {
			if sizes[k]*w.settled(i) <= harmful {
				g.odds[i][k] = 0
			}
			most = max(most, g.odds[i][k])
		}
	}
	for i := range g.odds {
		for k, o := range g.odds[i] {
			if o < most/200 { // These would take time, and change nothing.
				g.odds[i][k] = 0
			}
		}
	}
	s.bet.turn = g
}

// settle ends a turn. exposures has what each slice's would have been under each arm.
func (s *signal) settle(p *Phase, tossed arm, exposures [][][]float64) {
	g := s.bet.turn
	s.bet.turn = nil
	var all, right float64
	for a := range p.arms() {
		if p.chance(a) <= 0 {
			continue
		}
		f, odds := g.forecast.clone(), slices.Clone(g.odds)
		for i, o := range g.observations {
			if o.noise > 0 {
				f.weigh(odds, o, exposures[a][i])
			}
		}
		var fits float64
		for i := range odds {
			for _, o := range odds[i] {
				fits += o
			}
		}
		if all += p.chance(a) * fits; a == tossed {
			right = fits
		}
	}
	if all > 0 {
		s.bet.worth, s.bet.gain, s.bet.tosses = s.bet.worth*right/all, s.bet.gain*right/all, s.bet.tosses+1
	}
}

// placeBets comes before a turn, and knows nothing of its toss. Money only moves between the purse and the bets.
func (t *Trial) placeBets(p *Phase) {
	t.turn = nil
	for _, s := range t.signals {
		if s.bet.turn != nil { // Its last turn was cut short, perhaps because of its toss.
			s.bet = bet{}
		}
		suspect := &s.suspect
		if suspect.chance < 0.05 || !s.focused(&t.work) {
			t.purse, s.bet = min(t.purse+s.bet.worth, mostPurse), bet{}
			continue
		}
		haste := min(max(suspect.size/gross, float64(p.Length)/(2*second)), 1)
		if least := t.purse * betShare * suspect.chance * suspect.chance * haste; s.bet.worth < least {
			t.purse -= least - s.bet.worth
			if s.bet.worth = least; s.bet.gain < 1 {
				s.bet.gain, s.bet.tosses = 1, 0
			}
		}
		if s.watch.isGross(s.watch.latest[0]) { // A backlog hides the next toss.
			continue
		}
		s.open(&t.work)
		t.turn = make([][][]float64, p.arms())
	}
}

func (t *Trial) followBets(p *Phase, tossed arm) {
	if t.turn == nil {
		return
	}
	for a, past := range t.turn {
		before := t.work.exposures
		if len(past) > 0 {
			before = past[len(past)-1]
		}
		if p.chance(arm(a)) > 0 {
			t.turn[a] = append(past, t.work.expose(before, p, arm(a)))
		}
	}
	for _, s := range t.signals {
		if g := s.bet.turn; g != nil {
			if g.observations = append(g.observations, s.now); int64(len(g.observations)) == p.Length {
				s.settle(p, tossed, t.turn)
			}
		}
	}
}

// forfeit gives up every bet. Losing money never makes a verdict more likely.
func (t *Trial) forfeit() {
	t.turn = nil
	for _, s := range t.signals {
		s.bet, s.suspect = bet{}, suspicion{}
	}
}
