package harm

import "math"

type kind uint8

const (
	body kind = iota
	tail
	loss
)

// A signal is one thing that extra work may make worse, with what is believed and what is proven of that.
type signal struct {
	name string
	kind kind
	// requests is the usual number in a slice, and unheard the slices since it last had any.
	requests, unheard float64
	// say scales the doubt that it can raise. Only a signal with a whole say trips the breaker.
	say float64
	// answered is the usual level of the requests that do not fail.
	answered float64
	now      observation

	seen     float64
	forecast forecast
	load     load
	trend    trend
	// troubled says that it has held the breaker open.
	troubled bool
	watch    watch

	// odds are those of each size of effect of each exposure, against no harm at all.
	odds       odds
	usualSizes [len(sizes)]float64
	// suspect is what they came to in the last slice, and rank its claim to be focused on.
	suspect suspicion
	rank    float64
	bet     bet
}

func newSignal(name string, k kind) *signal {
	s := &signal{name: name, kind: k, say: 1, usualSizes: sizesAround(priors[k].size, priors[k].sizeSigma), forecast: &latencyForecast{scale: 0.15}}
	if k == loss {
		s.forecast = &lossForecast{}
	}
	return s
}

// restart forgets what was believed, as for other plans. The signal's past is put down to their present exposures.
func (s *signal) restart(w *work) {
	s.odds, s.bet = make(odds, len(w.exposures)), bet{}
	s.forecast.restart(w.exposures)
	s.stake(w, priors[s.kind].start, 0, priors[s.kind].shapes)
}

func (s *signal) total() float64 {
	total := 1.0
	for i := range s.odds {
		for _, o := range s.odds[i] {
			total += o
		}
	}
	return total
}

// stake moves a chance from all that is believed to new harm. If rise is not zero, that is to effects which would be of about that size now.
func (s *signal) stake(w *work, chance, rise float64, shares byShape) {
	weights, added := s.usualSizes, s.total()*chance/(1-chance)
	for i, set := range w.sets[:len(s.odds)/len(shapes)] {
		if !s.focused(w) {
			set.prior = 1
		}
		for lag, share := range shares {
			if rise > 0 && share > 0 {
				weights = sizesAround(1.3*min(rise, 1.5)/max(w.settled(i*len(shapes)+lag), leastLevel), 0.5)
			}
			for k, weight := range weights {
				s.odds[i*len(shapes)+lag][k] += added * set.prior * share * weight
			}
		}
	}
}

// sizesAround returns lognormal weights that add up to 1.
func sizesAround(middle, sigma float64) (weights [len(sizes)]float64) {
	var sum float64
	for k, size := range sizes {
		d := math.Log(size/middle) / sigma
		weights[k] = math.Exp(-d*d/2) + 1e-9
		sum += weights[k]
	}
	for k := range weights {
		weights[k] /= sum
	}
	return weights
}

// observe takes a slice. It returns the size of a new symptom, or zero, and whether that came on slowly.
func (s *signal) observe(w *work) (rise float64, slow bool) {
	if s.now.noise == 0 {
		s.unheard++
		return 0, false
	}
	s.unheard = 0
	total, effects := s.total(), make([]float64, len(s.odds))
	for i := range s.odds {
		for k, o := range s.odds[i] {
			effects[i] += o / total * sizes[k]
		}
	}
	s.seen++
	scale := s.forecast.noticeable(0)
	if !s.now.paused {
		s.watch.note(s.now.level)
		s.trend.add(w.done, s.now.level, scale)
	}
	if s.watch.trouble() == 0 { // Trouble would pass for noise, in which nothing can be tested.
		s.forecast.learn(s.now, w.exposures, effects)
	}
	s.forecast.weigh(s.odds, s.now, w.exposures)
	s.forget(w)

	if !w.running() || s.now.paused {
		return 0, false
	}
	rise, view := s.watch.observe(s.now.level, scale, priors[s.kind].sigmas)
	if rise > 0 && view == 0 {
		s.forecast.rebase()
	}
	return rise, view == len(viewSpans)-1
}

// forget lets harm pass, begin, or change its size.
func (s *signal) forget(w *work) {
	passed := (s.total() - 1) / passes
	for i, old := range s.odds {
		for k, o := range old {
			s.odds[i][k] = (o*(1-1/passes) + 0.003*(old[max(k-1, 0)]+old[min(k+1, len(sizes)-1)]-2*o)) / (1 + passed)
		}
	}
	s.stake(w, 1/onset, 0, priors[s.kind].shapes)
}
