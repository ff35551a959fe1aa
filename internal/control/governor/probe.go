package governor

import (
	"math"
	"time"
)

// probe is a time in which some plans get no requests, to see what becomes of a signal's trouble.
type probe struct {
	spell
	suspects []*work
	// narrow says that the scope has other plans, which go on.
	narrow bool
	// first says that it checks the signal's first level, and that no trouble has been seen.
	first bool
	// overdue says that the trouble had outlasted an excuse.
	overdue bool
	// lag is how long the signal takes to show that the plans have stopped.
	lag, age time.Duration
	// window is the level being gathered, and without the one before it, once the lag is over.
	window, without sample
	// shows is how much of the signal it took to see the trouble.
	shows sample
}

func (s *signal) beginProbe(trouble spell, suspects []*work, narrow bool, lag time.Duration) {
	if s.kind == starvation {
		lag += starvationLag
	}
	s.probe = &probe{spell: trouble, suspects: suspects, narrow: narrow, lag: lag * time.Duration(1+s.retests), shows: trouble.peak}
	s.probe.overdue = s.outlastsExcuse()
}

// followProbe takes a step of a probe, and reports whether the signal has settled.
func (s *signal) followProbe(elapsed time.Duration, step sample) (settled bool) {
	p := s.probe
	lagging := p.age < p.lag
	p.age, p.lasted, p.window = p.age+elapsed, p.lasted+elapsed, p.window.plus(step)
	level := p.window
	enough := level.count > 0 && (level.count >= probeShare*p.shows.count || level.seconds >= probeShare*p.shows.seconds)
	if lagging {
		if enough && !p.first {
			p.peak = higher(p.peak, level)
		}
		if enough || p.age >= p.lag {
			p.window = sample{}
		}
		return false
	}
	backlog := s.backlog(level)
	if !enough || level.span() < backlog {
		return level.count == 0 && p.age > 2*p.lag+p.shows.span() // The requests have stopped.
	}
	before := p.without
	p.without, p.window = level, sample{}
	switch {
	case s.gone(level) || p.first:
		return true
	case before.count == 0:
		// One short look cannot tell a level from a queue that is draining.
		return backlog == 0 && !s.helped() && (s.kind != latency || level.span() >= drainSpan)
	}
	p.peak = higher(p.peak, before)
	return !s.falling(before, level)
}

// gone reports whether a level shows none of the trouble.
func (s *signal) gone(level sample) bool {
	return s.excess(level, s.atRecentLoad(s.reference()), 0) <= 0
}

// backlog is for how long a level must be watched to see it fall, if it shows a queue that is too deep to drain at once.
func (s *signal) backlog(level sample) time.Duration {
	if s.kind != latency || level.count == 0 {
		return 0
	}
	if depth := inSeconds(math.Exp(level.mean()) - math.Exp(s.usual.mean())); depth > leastBacklog && level.mean()-s.usual.mean() > math.Ln2 {
		return drainSpan + min(depth, deepestBacklog)
	}
	return 0
}

func (s *signal) falling(before, now sample) bool {
	if s.kind == latency {
		return before.mean()-now.mean() > drainsBy+s.noise(before, now)
	}
	return s.excess(before, now, 0) > 0
}

// helped reports whether the trouble has clearly eased since the plans stopped.
func (s *signal) helped() bool {
	p := s.probe
	if p.without.count == 0 || s.kind == latency && !p.first && s.gone(p.without) {
		return true
	}
	if s.kind == starvation { // The level is a median already, with little noise.
		return p.peak.mean()-p.without.mean() > stolenBy/2
	}
	return s.excess(p.peak, p.without, verdictSigmas) > 0
}

// endProbe takes what was seen without the plans as the signal's own. The same trouble
// then starts no probe for long enough that this one cost only probeDuty of the time.
func (s *signal) endProbe(cost time.Duration) {
	p := s.probe
	s.cover(p.spell)
	if s.excuse.doubted = 0; p.overdue && s.helped() && s.gone(p.without) {
		s.excuse.doubted = doubtLasts
	}
	s.excuse.left = max(s.excuse.left, min(inSeconds(cost.Seconds()/probeDuty), longestExcuse))
	if p.first {
		s.usual = s.usual.withMean(p.without.mean())
		s.recent = s.usual
	}
	narrow := p.narrow && !s.helped()
	s.probe = nil
	s.accept(p.without, p.spell, narrow)
}

// accept ends a spell, and takes a level as no plan's doing.
func (s *signal) accept(level sample, was spell, narrow bool) {
	s.spell, s.own, s.blocks, s.open = nil, nil, nil, sample{}
	if s.kind == latency && level.count > 0 { // The level is for its own load, so more requests no longer excuse it.
		s.recent.seconds = ratio(s.recent.count, level.rate())
	}
	s.usual = s.atRecentLoad(s.usual)
	lower := s.kind == latency && s.excess(s.usual, level, verdictSigmas) > 0
	if level.count == 0 || s.excess(level, s.usual, 0) <= 0 && !lower {
		return
	}
	usual := s.usual
	if level.count > usual.count {
		usual = level
	}
	s.setUsual(usual.withMean(min(level.mean(), s.usual.mean()+mostRise[s.kind])))
	if s.recent = s.recent.withMean(s.usual.mean()); s.excess(level, s.usual, 0) > 0 {
		s.own = &ownTrouble{spell{was.width, level, was.lasted}, firstRetest << s.retests, narrow}
	}
}
