package harm

import (
	"cmp"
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
}

// A set is plans that may share the blame: all, those that are not apart, one alone, or all but one. The first is all.
type set struct {
	plans []int
	prior float64
	// steady is the exposure that their levels would come to with no test.
	steady float64
}

// hear takes a slice's demand, and reports whether the plans are others than before.
func (w *work) hear(uses []Use) (changed bool) {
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
		p.lately += max(0.2, 1/(p.seen+1)) * (p.wanted - p.lately)
		p.usual = max(p.usual+(p.lately-p.usual)/(6*second), p.lately/1.15)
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
		w.exposures[i] = w.sets[i/len(shapes)].steady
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

func (w *work) measure() {
	for i := range w.sets {
		w.sets[i].steady = w.share(&w.sets[i], func(_ int, p *plan) float64 { return p.steady() })
	}
}

// expose returns the exposures that follow before, after the present slice under some arm.
func (w *work) expose(before []float64, phase *Phase, a arm) []float64 {
	doses, after := make([]float64, len(w.plans)), make([]float64, len(before))
	for i, p := range w.plans {
		doses[i] = p.wanted * min(phase.dose(a, p.Plan), p.allowed)
	}
	for s := range w.sets {
		dose := w.share(&w.sets[s], func(i int, _ *plan) float64 { return doses[i] })
		for k, shape := range shapes {
			i := s*len(shapes) + k
			after[i] = before[i] + max((dose-before[i])/(1+shape.lag), -shape.drain)
			if shape.late {
				after[i] = before[i-k]
			}
		}
	}
	return after
}

// running reports whether the present slice had most of the work that it could have had.
func (w *work) running() bool { return len(w.sets) > 0 && w.exposures[0] >= 0.6*w.sets[0].steady }

// grew reports whether there is much more work than there has lately been.
func (w *work) grew() bool {
	var now float64
	for _, p := range w.plans {
		now += p.steady()
	}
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
