package governor

import (
	"math"
	"slices"
)

// onTrial reports whether some plan is cut for a signal's trouble, or has only just returned.
func (s *Scope) onTrial(g *signal) bool {
	return slices.ContainsFunc(s.works, func(w *work) bool { return w.cutFor(g) })
}

// cutFor takes an endpoint's latency and its failures as the same trouble, since a queue leads to timeouts.
func (w *work) cutFor(g *signal) bool {
	return w.state != free && w.cause != nil && w.cause.endpoint == g.endpoint && (w.cause.kind == starvation) == (g.kind == starvation)
}

func those(works []*work, are func(*work) bool) []*work {
	return slices.DeleteFunc(slices.Clone(works), func(w *work) bool { return !are(w) })
}

// answer begins a probe if a signal's trouble calls for one, and reports whether it did. e is nil for the hosts' signal.
func (s *Scope) answer(e *endpoint, g *signal) bool {
	trouble := g.spell
	if trouble == nil && g.own != nil && g.own.narrow {
		trouble = &g.own.spell
	}
	// A slowdown that has gone in the leader's own probe is the leader's to follow up, before its watch for a relapse ends.
	if trouble == nil || s.services == nil && (g.kind != latency || !s.onTrial(g)) && e.leftToCells(g) {
		return false
	}
	if trouble == g.spell && g.kind != starvation && g.over(g.reference()) == 0 { // It is passing, and any probe would seem to cure it.
		return false
	}
	all := those(s.works, (*work).active)
	if s.services != nil {
		all = s.strangers(e, g, trouble)
	}
	suspects := s.suspects(e, g, trouble, all)
	if len(suspects) == 0 {
		return false
	}
	s.beginProbe(g, *trouble, suspects, len(suspects) < len(all))
	return true
}

func (s *Scope) beginProbe(g *signal, trouble spell, suspects []*work, narrow bool) {
	lag := s.lag
	if g.kind != starvation && !slices.ContainsFunc(suspects, func(w *work) bool { return w.at.name == g.endpoint || w.cutFor(g) }) {
		lag = inSeconds(bystanderLag * lag.Seconds())
	}
	g.beginProbe(trouble, suspects, narrow, lag)
	for _, w := range suspects {
		if w.state == free && w.probes == 0 {
			w.evidence, w.load = g.describe(trouble.peak), w.at.requests.rate()
		}
		w.ran, w.rose = w.unused <= trouble.lasted+g.probe.lag, w.grew()
		w.beginProbe(w.latest.rate())
	}
}

// suspects returns the plans to stop for some trouble, of all that run. An endpoint's own plans come first.
// To the others it is a bystander, which they can harm only through something that they share.
func (s *Scope) suspects(e *endpoint, g *signal, trouble *spell, all []*work) []*work {
	own := those(all, func(w *work) bool { return e == nil || w.at == e || w.cutFor(g) })
	if g.spell != nil {
		proven := those(own, func(w *work) bool { return w.provenBy(g) })
		switch {
		case len(proven) > 0:
			return proven
		case g.excused() && !s.onTrial(g):
			return nil
		case len(own) > 0:
			return own
		}
	}
	switch {
	case s.credit <= 0:
		return those(all, func(w *work) bool { return w.at != e && w.suffers() })
	case g.kind == failures && (e.unhandled >= cellsVerdictLasts || s.services != nil) || trouble.lasted >= bystanderWaits:
		return all
	}
	return those(all, func(w *work) bool { return w.at != e && (w.suffers() || w.grew()) })
}

// provenBy reports whether a signal's trouble is failures that the plan's own holdout shows to be its doing.
func (w *work) provenBy(g *signal) bool { return g == w.at.signals[failures] && w.failsBaselines() }

// A verdict is what a probe makes of its suspects. Those that it does not name go on as they were.
type verdict struct {
	// The guilty are left a share of their rate. The retried return at once, and are watched for a relapse unless they are cleared.
	guilty, retried []*work
	share           float64
	cleared         bool
	// relapse says that the retried have been through this already.
	relapse bool
}

func (s *signal) verdict() verdict {
	p := s.probe
	proven := those(p.suspects, func(w *work) bool { return w.provenBy(s) })
	accused := those(p.suspects, func(w *work) bool { return w.cutFor(s) })
	running := those(accused, func(w *work) bool { return w.limit > 0 || w.rising() })
	rising := those(accused, func(w *work) bool { return w.rising() })
	uncut := those(p.suspects, func(w *work) bool { return w.state == free || w.state == returning })
	switch {
	case len(proven) > 0:
		return verdict{guilty: proven}
	case s.unheard: // Silence clears nobody.
		return verdict{guilty: those(p.suspects, func(w *work) bool { return w.state == free || w.rising() }), share: retreatShare}
	case len(accused) > 0 && len(running) == 0 && s.excess(s.blamed, p.peak, verdictSigmas) <= 0:
		// The trouble came back as bad as ever without those that were blamed for it. If nothing ran, it is no plan's.
		return verdict{retried: p.suspects, cleared: len(uncut) == 0}
	case !s.helped():
		return verdict{}
	case s.kind == failures && p.shows.span() > steadyLags*p.lag:
		// It is no accident if such steady failures end with the probe, and a part of them could not be seen.
		return verdict{guilty: those(p.suspects, func(w *work) bool { return len(rising) == 0 || w.rising() })}
	case len(rising) > 0 && s.backlog(p.peak) > 0: // The queue hid how far past its limit they had got.
		return verdict{guilty: rising}
	case len(rising) > 0 && s.mayBeChance(accused):
		return verdict{retried: uncut, relapse: true}
	case len(rising) > 0:
		return verdict{guilty: rising, share: retreatShare}
	case len(accused) > 0:
		return verdict{guilty: running, share: retreatShare, retried: uncut}
	}
	return verdict{guilty: those(p.suspects, s.needsNoRetry), share: retreatShare, retried: uncut}
}

// mayBeChance reports whether a relapse is too little to convict on. Trouble that is known to come and go by itself will
// now and then do so in step with two probes, but seldom with four. Failures get no more trials, since each would fail requests.
func (s *signal) mayBeChance(accused []*work) bool {
	return s.kind != failures && s.alibi > 0 && s.relapses < moreTrials && !slices.ContainsFunc(accused, func(w *work) bool { return w.strikes > 0 })
}

// remember keeps what a probe says of how far later ones can be trusted.
func (s *signal) remember(v verdict) {
	if s.relapses++; !v.relapse {
		s.relapses = 0
	}
	if v.cleared || !s.helped() {
		s.alibi = alibiLasts
	}
}

// judge ends a signal's probe.
func (s *Scope) judge(g *signal) {
	p, v := g.probe, g.verdict()
	v.guilty = those(v.guilty, func(w *work) bool { return w.ran }) // Stopping the others changed nothing, so it showed nothing.
	ramp, shows, cost := returnLags*s.lag, p.lag+2*p.shows.span(), p.age
	for _, w := range p.suspects {
		w.endProbe()
	}
	if p.first && (p.without.count == 0 || !g.helped()) {
		g.probe = nil
		return
	}
	g.remember(v)
	for _, w := range v.retried {
		w.cause, w.evidence, cost = g, g.describe(p.peak), max(cost, p.age+ramp/2)
		if v.cleared {
			w.cause, cost = nil, max(cost, w.held)
		}
		w.retry(ramp, shows)
	}
	for _, w := range v.guilty {
		w.cause, w.evidence, w.treated, w.heldOut = g, g.describe(p.peak), sample{}, sample{}
		w.mild = g.kind == starvation || g.kind == failures && w.strikes == 0 ||
			g.kind == latency && p.peak.mean()-g.usual.mean() < math.Ln2 && (w.mild || w.strikes == 0)
		if g.kind == starvation && p.peak.mean() <= squeezeLoss/2 {
			w.suspend(ramp, shows)
		} else {
			w.convict(v.share, ramp, shows)
		}
	}
	if g.endProbe(cost); len(v.guilty) > 0 {
		if v.guilty[0].strikes <= 1 {
			g.blamed = sample{}
		}
		g.blamed, g.excuse = higher(g.blamed, p.peak), excuse{}
	} else if g.kind != starvation && slices.ContainsFunc(p.suspects, func(w *work) bool { return w.at.name != g.endpoint }) {
		s.credit = max(s.credit, 0) - cost
	}
}

// needsNoRetry reports whether trouble that went in a probe is a plan's doing with no second test. One more sign
// must stand in for that test where it would fail requests, or cannot be had because the requests came in a burst.
func (s *signal) needsNoRetry(w *work) bool {
	p := s.probe
	if s.kind == failures {
		return w.rose
	}
	return s.kind == latency && w.rose && p.without.rate()*lullRatio < p.peak.rate()
}
