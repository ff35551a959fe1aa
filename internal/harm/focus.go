package harm

import (
	"cmp"
	"slices"
)

// focus bounds a slice's work. Only the signals that are most in doubt tell sets of plans apart, and bet. The rest blame all plans together.
func (t *Trial) focus() {
	room := max(mostSets/max(len(t.work.sets), 1), 2)
	if len(t.signals) > room {
		for _, s := range t.signals {
			if s.rank = s.total() - 1; s.focused(&t.work) {
				s.rank *= keepsFocus
			}
		}
		slices.SortStableFunc(t.signals, func(a, b *signal) int { return cmp.Compare(b.rank, a.rank) })
	}
	for i, s := range t.signals {
		switch wanted := i < room || s.kind == loss; {
		case wanted == s.focused(&t.work):
		case wanted:
			s.spread(&t.work)
		default:
			s.fold()
		}
	}
}

func (s *signal) focused(w *work) bool { return len(s.odds) == len(w.exposures) }

func (s *signal) spread(w *work) {
	together := s.odds
	s.odds = make(odds, len(w.exposures))
	for i := range s.odds {
		for k, o := range together[i%len(shapes)] {
			s.odds[i][k] = o * w.sets[i/len(shapes)].prior
		}
	}
}

func (s *signal) fold() {
	for i := len(shapes); i < len(s.odds); i++ {
		for k, o := range s.odds[i] {
			s.odds[i%len(shapes)][k] += o
		}
	}
	s.odds = s.odds[:len(shapes)]
}
