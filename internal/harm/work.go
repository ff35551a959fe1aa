package harm

import (
	"cmp"
	"math"
	"slices"
)

// work is the plans that a trial governs, and how much of them baseline has been exposed to.
type work struct {
	plans []*plan
	sets  []set
	// exposures has one for each set and lag. A whole dose of a set's plans, for long enough, makes it 1.
	exposures []float64
	// staked is the work that there was when its growth last raised the odds.
	staked float64
	// done is the present slice's, in the unit of Use.Wanted.
	done float64
	// held is the share of the levels that the present slice's turn has yet to open.
	held float64
}

// A set is plans that may share the blame: all, those that are not apart, one alone, or all but one. The first is all.
type set struct {
	plans []int
	prior float64
	// steady is the exposure that their levels would come to with no test.
	steady float64
}

// hear takes a slice's demand, and reports whether the plans are others than before.
func (w *work) hear(uses []Use, paces bool) (changed bool) {
	for _, p := range w.plans {
		p.unheard++
	}
	for _, u := range uses {
		if u.Wanted > 0 {
			p, fresh := w.plan(u.Plan, u.Version)
			changed = changed || fresh || p.apart != u.Apart
			p.unheard, p.allowed, p.apart = 0, u.Allowed, u.Apart
			p.seen++
			p.wanted += u.Wanted / 2
			p.allowedLately += max(0.1, 1/p.seen) * (u.Allowed - p.allowedLately)
		}
	}
	before := len(w.plans)
	w.plans = slices.DeleteFunc(w.plans, func(p *plan) bool { return p.unheard > forgetAfter && p.Strikes == 0 })
	for _, p := range w.plans {
		p.follow(paces)
	}
	if changed = changed || len(w.plans) < before; changed {
		w.formSets()
	}
	w.measure()
	return changed
}

// plan takes the place of one that is out of use, if there is no room, or else returns one that is not kept.
// Clients that state no version are taken to run the present one.
func (w *work) plan(name, version string) (_ *plan, fresh bool) {
	i := slices.IndexFunc(w.plans, func(p *plan) bool { return p.Plan == name })
	p := &plan{Cut: Cut{Plan: name, Version: version, Level: firstLevel}}
	switch {
	case i >= 0 && (version == "" || version == w.plans[i].Version):
		return w.plans[i], false
	case i >= 0:
		w.plans[i] = p
	case len(w.plans) < maxPlans:
		w.plans = append(w.plans, p)
	default:
		oldest := slices.MaxFunc(w.plans, func(a, b *plan) int { return cmp.Compare(a.unheard, b.unheard) })
		if oldest.unheard < 5*second {
			return p, false
		}
		w.plans[slices.Index(w.plans, oldest)] = p
	}
	return p, true
}

func (w *work) formSets() {
	n := len(w.plans)
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	w.sets = nil
	add := func(plans []int, prior float64) {
		if i := slices.IndexFunc(w.sets, func(s set) bool { return slices.Equal(s.plans, plans) }); i >= 0 {
			w.sets[i].prior += prior
		} else if len(plans) > 0 {
			w.sets = append(w.sets, set{plans: plans, prior: prior})
		} else if len(w.sets) > 0 {
			w.sets[0].prior += prior
		}
	}
	add(all, allPrior)
	add(slices.DeleteFunc(slices.Clone(all), func(i int) bool { return w.plans[i].apart }), nearPrior)
	for i := range n {
		add([]int{i}, (1-allPrior-nearPrior)/float64(2*n))
		add(slices.Delete(slices.Clone(all), i, i+1), (1-allPrior-nearPrior)/float64(2*n))
	}
	w.exposures = make([]float64, len(w.sets)*len(shapes))
	w.measure()
	for i := range w.exposures {
		w.exposures[i] = w.settled(i)
	}
}

// share is a set's part of its usual work, if each plan does what of says.
func (w *work) share(s *set, of func(i int, p *plan) float64) float64 {
	var got, usual float64
	for _, i := range s.plans {
		got, usual = got+of(i, w.plans[i]), usual+w.plans[i].usual
	}
	return ratio(got, usual)
}

func (p *plan) steady() float64 { return p.lately * min(p.Level, p.allowedLately) }

// steady is the work that the present levels would come to with no test.
func (w *work) steady() (sum float64) {
	for _, p := range w.plans {
		sum += p.steady()
	}
	return sum
}

// do takes the present slice's toss.
func (w *work) do(phase *Phase, tossed arm) {
	w.exposures, w.done = w.expose(w.exposures, phase, tossed), 0
	for _, p := range w.plans {
		w.done += w.does(p, phase, tossed)
	}
}

func (w *work) does(p *plan, phase *Phase, a arm) float64 {
	return p.wanted * min((1-w.held)*phase.dose(a, p.Plan), p.allowed)
}

func (w *work) measure() {
	for i := range w.sets {
		w.sets[i].steady = w.share(&w.sets[i], func(_ int, p *plan) float64 { return p.steady() })
	}
}

// settled is what an exposure would come to with no test.
func (w *work) settled(i int) float64 {
	steady := w.sets[i/len(shapes)].steady
	if shapes[i%len(shapes)].cliff && steady > 0 {
		return 1
	}
	return steady
}

// expose returns the exposures that follow before, after the present slice under some arm.
func (w *work) expose(before []float64, phase *Phase, a arm) []float64 {
	doses, after := make([]float64, len(w.plans)), make([]float64, len(before))
	for i, p := range w.plans {
		doses[i] = w.does(p, phase, a)
	}
	for s := range w.sets {
		dose := w.share(&w.sets[s], func(i int, _ *plan) float64 { return doses[i] })
		for k, shape := range shapes {
			i := s*len(shapes) + k
			over := max(dose-shape.knee*w.sets[s].steady, 0) / (1 - shape.knee)
			after[i] = before[i] + max((over-before[i])/(1+shape.lag), -shape.drain)
			if shape.cliff && w.sets[s].steady > 0 {
				ran := w.share(&w.sets[s], func(i int, p *plan) float64 { return p.usual * math.Ceil(min(phase.dose(a, p.Plan), p.allowed)) })
				after[i] = before[i] + max((ran-before[i])/(1+shape.lag), -shape.drain)
			} else if shape.late {
				after[i] = before[i-k]
			}
		}
	}
	return after
}

// dose is the share of the levels that the present slice had, whoever held the rest back.
func (w *work) dose() float64 {
	var whole float64
	for _, p := range w.plans {
		whole += p.wanted * p.Level
	}
	return ratio(w.done, whole)
}

// running reports whether the present slice had most of the work that it could have had.
func (w *work) running() bool { return len(w.sets) > 0 && w.exposures[0] >= 0.6*w.sets[0].steady }

// starting reports whether much of the work is of plans that are new.
func (w *work) starting() bool {
	var fresh float64
	for _, p := range w.plans {
		if p.Strikes == 0 && p.Level < 1 {
			fresh += p.steady()
		}
	}
	return fresh > w.steady()/4
}

// whole reports whether every plan that is in use has its whole level.
func (w *work) whole() bool {
	return !slices.ContainsFunc(w.plans, func(p *plan) bool { return p.Level < 1 && p.lately > w.steady()/10 })
}

// grew reports whether there is much more work than there has lately been.
func (w *work) grew() bool {
	now := w.steady()
	if w.staked *= 1 - 1.0/(60*second); now <= grewBy*w.staked {
		return false
	}
	w.staked = now
	return true
}

// endSlice fades the demand of the moment.
func (w *work) endSlice() {
	for _, p := range w.plans {
		p.wanted /= 2
	}
}
