// Package harm finds out by experiment whether extra work harms baseline, and holds back only what is shown to.
//
// A [Trial] governs one scope, such as a cell or the fleet. It cuts time into turns, and tosses a coin for each,
// which may stop all plans, one, or all but one. Trials toss independently, so each can ignore the others.
//
// It keeps two accounts of each signal. The odds come from a model, and from anything that hints at harm. They decide
// how hard to test, out of a bounded credit. The bet is on guessing the coin, and only it convicts. So if extra work
// does nothing, then whatever the noise, a trial expects at most 0.3 verdicts and one more in each hour.
//
// A [Promise] uses the same coin to say what extra work does to p99 and the median.
//
// Nothing here does I/O or reads a clock, and the coins follow from a seed.
package harm

import "slices"

// Config describes a trial's scope.
type Config struct {
	// Seed must differ between trials that govern the same requests.
	Seed uint64
	// Routine is the chance that a slice is off while nothing is in doubt.
	Routine float64
	// Breaker stops all work for a moment when trouble is gross. It is for scopes that can act within a second.
	Breaker bool
}

// Trial is not safe for concurrent use.
type Trial struct {
	cfg      Config
	schedule Schedule
	// slice is the last that was read.
	slice int64
	// next is as in the last call, and stride by how much it last rose.
	next, stride int64
	work         work
	signals      []*signal
	breaker      breaker
	// The purse pays for bets, credit for tests, and symptoms for each that raises the odds.
	purse, credit, symptoms float64
	// broke is set from when credit runs out until there is enough for a test.
	broke bool
	// yields is set while the trial keeps out of its rival's way. waited is the slices since it last let that go first, and waits those for which it still will.
	rival         Rival
	yields        bool
	waited, waits float64
	// dire is the slices for which it yields to nobody, since a rival's return could make requests fail.
	dire float64
	// unsettled is the slices for which the scope still counts as testing, after gross trouble.
	unsettled float64
	// tired is the share of the work that tests have lately lost.
	tired float64
	hold  hold
	// worst is the latest suspicion of the signal that is most in doubt.
	worst suspicion
	// turn has the exposures of each slice of the present turn, under each arm. It is nil if no bet rides on that.
	turn     [][][]float64
	verdicts int
	// wary is the slices for which new plans aim lower, since their work has clearly slowed baseline.
	wary float64
}

// New returns a trial that knows of no plans.
func New(cfg Config) *Trial {
	return &Trial{
		cfg: cfg, hold: released(), waited: waitsEvery, purse: mostPurse, credit: mostCredit, symptoms: mostSymptoms, breaker: breaker{credit: mostOpen},
		schedule: Schedule{cfg.Seed, []Phase{{Length: 1, Off: cfg.Routine}}},
	}
}

// Schedule returns the present one, which the caller must not change.
func (t *Trial) Schedule() Schedule { return t.schedule }

// Observe takes each slice in turn, even an empty one. next is the first slice for which a new schedule would arrive in time.
// It reports whether there is one. A schedule that arrives late or never costs power, and brings no wrong verdict.
func (t *Trial) Observe(r Reading, next int64) (changed bool) {
	if r.Slice != t.slice+1 { // The clock has stepped.
		last := t.schedule.Phases[len(t.schedule.Phases)-1]
		last.From, t.next, changed = r.Slice, next, true
		t.schedule.Phases = []Phase{last}
		t.forfeit()
	}
	if t.slice = r.Slice; next > t.next {
		t.next, t.stride = next, min(next-t.next, second)
	}
	if t.work.hear(r.Plans, t.cfg.Breaker) {
		t.restart()
	}
	t.read(&r)
	t.focus()
	phase := t.schedule.At(r.Slice)
	if phase.turn(r.Slice) == r.Slice {
		t.placeBets(phase)
	}
	tossed := phase.toss(t.cfg.Seed, r.Slice)
	t.work.held = 1 - phase.opening(r.Slice)
	t.followBets(phase, tossed)
	t.work.do(phase, tossed)
	t.believe()
	convicted := t.judge(r.Alone)
	t.seekHold(tossed)
	t.work.endSlice()
	t.pay(phase)
	return t.plan(max(next, r.Slice+1), convicted) || changed
}

func (t *Trial) restart() {
	t.forfeit()
	for _, s := range t.signals {
		s.restart(&t.work)
	}
}

// Testing reports whether the trial is doing more than its routine, has lately had gross trouble, or holds a convicted plan back.
func (t *Trial) Testing() bool {
	return t.yields || t.unsettled > 0 || t.schedule.Phases[len(t.schedule.Phases)-1].Off > t.cfg.Routine || slices.ContainsFunc(t.work.plans, func(p *plan) bool { return p.Strikes > 0 })
}

// Verdicts counts the convictions so far.
func (t *Trial) Verdicts() int { return t.verdicts }

// Levels returns every plan's. Those with Strikes have been convicted.
func (t *Trial) Levels() (all []Cut) {
	for _, p := range t.work.plans {
		all = append(all, p.Cut)
	}
	return all
}

// Restore takes what a predecessor's Levels returned. Of two convictions of one version, the deeper holds.
func (t *Trial) Restore(all []Cut) {
	var changed bool
	for _, c := range all {
		if !c.sound() {
			continue
		}
		p, fresh := t.work.plan(c.Plan, c.Version)
		if changed = changed || fresh; p.Strikes == 0 || c.Strikes > 0 && c.Level < p.Level {
			p.Cut = c
		}
	}
	if changed {
		t.work.formSets()
		t.restart()
	}
	last := &t.schedule.Phases[len(t.schedule.Phases)-1]
	p := t.design(last)
	p.From = t.slice + 1
	t.schedule.Phases = []Phase{p}
	t.forfeit()
}
