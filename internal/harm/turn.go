package harm

import "slices"

// Turn is what a schedule allows in one slice. The zero value allows everything.
type Turn struct {
	phase   *Phase
	tossed  arm
	opening float64
}

// Turn tosses a slice's coin.
func (s *Schedule) Turn(slice int64) Turn {
	p := s.At(slice)
	if p == nil {
		return Turn{}
	}
	return Turn{p, p.toss(s.Seed, slice), p.opening(slice)}
}

// Dose is the share of the requests that win a plan and may attempt it.
func (t Turn) Dose(plan string) float64 {
	if t.phase == nil {
		return 1
	}
	return t.opening * t.phase.dose(t.tossed, plan)
}

// Explores reports whether a plan may be tried on a few requests that have not won it. One that
// wins none has no level or is idle, and exploration is then the only way to learn what it is worth.
func (t Turn) Explores(plan string) bool {
	dose := t.Dose(plan)
	return dose >= 1 || dose > 0 && !slices.ContainsFunc(t.phase.Plans, func(l Level) bool { return l.Plan == plan && !l.Idle })
}

// Forget makes a plan new again, from the next slice that is read.
func (t *Trial) Forget(name string) {
	before := len(t.work.plans)
	if t.work.plans = slices.DeleteFunc(t.work.plans, func(p *plan) bool { return p.Plan == name }); len(t.work.plans) < before {
		t.work.formSets()
		t.restart()
		t.Restore(nil)
	}
}
