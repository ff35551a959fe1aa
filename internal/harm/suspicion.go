package harm

import "slices"

// suspicion is what is believed of one signal, for plans at their present levels.
type suspicion struct {
	// chance is that of a harmful effect, and size its mean if there is one.
	chance, size float64
	// noise is the effect that a slice would just show.
	noise float64
	// doubt is the part of that chance that turns of each length could settle. It leaves out what is too small or too slow to show in them.
	doubt [len(tests)]float64
	// guilt is the chance that each plan has a part in it, if there is one.
	guilt []float64
}

func (s *suspicion) most() float64 { return slices.Max(s.doubt[:]) }

func (s *signal) suspicion(w *work) suspicion {
	all, total := suspicion{guilt: make([]float64, len(w.plans))}, s.total()
	for i := range s.odds {
		set, shape := &w.sets[i/len(shapes)], &shapes[i%len(shapes)]
		var chance float64
		for k, o := range s.odds[i] {
			effect := sizes[k] * w.settled(i)
			if o /= total; effect <= harmful || o < negligible {
				continue
			}
			chance, all.size = chance+o, all.size+o*effect
			noise := s.forecast.noticeable(w.exposures[i] * sizes[k])
			for l, test := range tests {
				shown := effect * shape.shows(test.length) / noise
				all.doubt[l] += o * min(shown*shown, 1) * s.say
			}
			all.noise += o * noise
		}
		all.chance += chance
		for _, plan := range set.plans {
			all.guilt[plan] += chance
		}
	}
	all.size, all.noise = ratio(all.size, all.chance), ratio(all.noise, all.chance)
	for i := range all.guilt {
		all.guilt[i] = ratio(all.guilt[i], all.chance)
	}
	return all
}

// shows is the part of an effect that one turn makes or undoes, on average.
func (s *shape) shows(length float64) float64 {
	if s.late {
		return (length - 1) / length
	}
	return (length + 1) / (length + 1 + 2*s.lag)
}
