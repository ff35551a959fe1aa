package governor

import (
	"math"
	"slices"
	"time"
)

// Ease is the share of its pace at which a plan's allowance may grow, and is negative if it must shrink. It falls at the first hint of a slowdown
// where the plan runs: a queue that has begun to show is near its limit, and by the time that it is beyond chance, much more could have been added.
// It is to be called after each step. busy is baseline's use of its busiest pool.
func (s *Scope) Ease(plan string, busy float64) float64 {
	var sum, all float64
	for _, w := range s.works {
		if w.plan != plan || !w.active() {
			continue
		}
		weight := w.at.requests.rate()
		if all += weight; math.IsInf(w.most(), 1) && w.at.signals[failures].spell == nil {
			ease := w.at.trend.ease(min(busy, mostBusy))
			sum, w.at.trend.binds = sum+weight*ease, ease < stalledEase
		}
	}
	if all == 0 {
		return 1
	}
	return sum / all
}

// Acquitted reports whether the latest step ended a probe that found the slowdown without the plan too, and none of its other endpoints holds it back.
func (s *Scope) Acquitted(plan string, busy float64) (acquitted bool) {
	for _, w := range s.works {
		if w.plan != plan || !w.active() {
			continue
		}
		if w.state != free || w.probes > 0 || w.at.trend.ease(min(busy, mostBusy)) < 0 {
			return false
		}
		acquitted = acquitted || w.at.trend.acquits
	}
	return acquitted
}

// Widespread reports whether many cells have just seen trouble at an endpoint where the plan runs.
func (s *Scope) Widespread(plan string) bool {
	return slices.ContainsFunc(s.works, func(w *work) bool { return w.plan == plan && w.active() && w.at.unhandled < cellsFirst })
}

// trend compares an endpoint's latest latency with what it was before plans grew.
type trend struct {
	earlier, latest sample
	// These count the same requests over client-seconds, which unlike seconds are measured exactly.
	earlierLoad, latestLoad sample
	age                     time.Duration
	// binds says that it held a plan back in the last step. stalled is for how long it mostly has.
	binds   bool
	stalled time.Duration
	// checks counts the probes that it has asked for.
	checks int
	// acquits says that the last step ended a probe which did nothing for its slowdown.
	acquits bool
}

// observe takes a step. growing says that some plan of the scope is growing.
func (t *trend) observe(elapsed time.Duration, step, load sample, growing bool) {
	t.acquits = false
	if t.age += elapsed; t.age <= partialStart {
		return
	}
	if t.earlier.span() >= earlierSpan && growing && step.mean() > t.latest.mean()+stallFrom {
		step, load = sample{}, sample{}
	}
	t.latest, t.latestLoad = t.latest.then(step, trendMemory), t.latestLoad.times(fade(step.span(), trendMemory)).plus(load)
	if !growing || t.earlier.span() < earlierSpan || t.latest.mean() < t.earlier.mean()-coldStart {
		t.earlier, t.earlierLoad = t.earlier.then(step, 2*earlierSpan), t.earlierLoad.times(fade(step.span(), 2*earlierSpan)).plus(load)
	}
	switch {
	case !growing:
		t.stalled, t.checks = 0, 0
	case t.binds:
		t.stalled += elapsed
	default:
		t.stalled = max(t.stalled-elapsed/2, 0)
	}
	t.binds = false
}

func (t *trend) noise(level sample) float64 {
	return math.Sqrt(t.earlier.variance() * (ratio(1, level.count) + ratio(1, t.earlier.count)))
}

func (t *trend) ease(busy float64) float64 {
	if t.earlier.count == 0 {
		return 1
	}
	// Half of the noise comes from the chance number of arrivals, which busy hosts show more.
	swell := swellPower * busy
	hint := t.latest.mean() - t.earlier.mean() - swell*max(math.Log(ratio(t.latestLoad.rate(), t.earlierLoad.rate())), -chanceFall)
	// The fuller a queue, the more it wanders, and the more it makes of the little that harmless work adds.
	queue := busy / (1 - busy)
	stop := max(hintFrom*(1+queue), math.Log1p(jitter.Seconds()/2/math.Exp(t.earlier.mean()))) + hintSigmas*max(queue, leastQueue)*t.noise(t.latest)
	return min(max(2*(1-hint/stop), leastEase), 1)
}

// refresh takes the latency that a probe has found without extra work. helped says that it was clearly higher with it.
func (t *trend) refresh(without sample, helped bool) {
	if without.mean()-t.earlier.mean() > driftSigmas*t.noise(without) && without.count > 0 {
		t.earlier, t.latest = t.earlier.withMean(without.mean()), t.latest.withMean(without.mean())
		t.acquits = !helped
	} else {
		t.earlier = t.earlier.plus(without)
	}
	t.stalled = 0
}

// checkTrend begins a probe if an endpoint's slowdown has stalled growth, since the fleet may have slowed by itself. It reports whether it did.
func (s *Scope) checkTrend(e *endpoint) bool {
	t, g := &e.trend, e.signals[latency]
	if e.unhandled < cellsFirst { // The cells are probing already.
		t.stalled = 0
	}
	if t.stalled < firstCheck<<(2*t.checks) || g.probe != nil {
		return false
	}
	t.checks = min(t.checks+1, mostChecks)
	level := t.latest.times(checkSpan.Seconds() / trendMemory.Seconds())
	s.beginProbe(g, spell{width: 1, peak: level}, those(s.works, func(w *work) bool { return w.at == e && w.active() }), false)
	g.probe.checks = true
	return true
}
