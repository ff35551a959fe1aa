package governor

import (
	"slices"
	"time"
)

// NewCell returns a cell's scope. That may begin while plans run at their full rate, as when a zone
// returns, and what it sees first could be their harm. So a first level stands only if it is no worse than some time without them.
// The leader needs no such check: it has its predecessor's levels, or starts the plans itself.
func NewCell(lag time.Duration) *Scope {
	s := NewScope(lag)
	s.checksFirstLevels = true
	return s
}

// isBare reports whether none of an endpoint's plans has run. In a new scope that goes for all plans, whose harm to it may have been known before.
func (s *Scope) isBare(e *endpoint) bool {
	return !slices.ContainsFunc(s.works, func(w *work) bool { return w.recent.count > 0 && (w.at == e || s.age-e.age < firstLook) })
}

// awaitsCheck reports whether the first level is known well enough to be checked.
func (s *signal) awaitsCheck() bool {
	return !s.checked && s.kind != starvation && s.probe == nil && s.watched >= firstLook && s.recent.count >= leastBare
}

// suspect reports whether the first level may have harm in it.
func (s *signal) suspect() bool {
	known := s.bare.count >= leastReading || s.bare.count >= leastBlock && s.bare.span() >= bareSpan
	return s.kind == latency && !known || s.excess(s.recent, s.atRecentLoad(s.bare), alarmSigmas) > 0
}

// checkFirstLevels begins a probe for those that are suspect, and reports whether it did. An endpoint that has no plans
// only joins the probe of one that has, so that stray names cost nothing.
func (s *Scope) checkFirstLevels() bool {
	var suspect []*signal
	var own bool
	for e, g := range s.signals() {
		if !s.checksFirstLevels || !g.awaitsCheck() {
			continue
		}
		if g.checked = true; g.suspect() && (!s.tried || g.kind != latency) {
			suspect = append(suspect, g)
			own = own || s.runsAt(e)
		}
	}
	if !own {
		return false
	}
	for _, g := range suspect {
		level := g.recent.times(max(bareSpan.Seconds()/g.recent.seconds, leastBare/g.recent.count))
		s.beginProbe(g, spell{width: 1, peak: level}, those(s.works, (*work).active), false)
		g.probe.first = true
		for _, w := range g.probe.suspects {
			if w.state == free {
				w.evidence = "Baseline has not yet been measured here without extra work."
			}
		}
	}
	return true
}

func (s *Scope) runsAt(e *endpoint) bool {
	return slices.ContainsFunc(s.works, func(w *work) bool { return w.at == e && w.active() })
}
