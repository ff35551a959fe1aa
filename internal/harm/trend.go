package harm

// A trend fits a line to a level, by the work that each slice had. It paces new plans, and convicts nothing.
// A queue that has begun to show is near its limit, and much more work could be added before that was beyond chance.
type trend struct{ slices, work, level, xx, xy float64 }

func (t *trend) add(work, level float64) {
	const keep = 1 - 1/trendMemory
	t.slices = keep*t.slices + 1
	dx := work - t.work
	t.work, t.level = t.work+dx/t.slices, t.level+(level-t.level)/t.slices
	t.xx, t.xy = keep*t.xx+dx*(work-t.work), keep*t.xy+dx*(level-t.level)
}

// effect is what some work adds. The less that is known, the nearer it is to nothing.
func (t *trend) effect(work, noise float64) float64 {
	doubt := noise * work / trendPrior
	return work * ratio(t.xy, t.xx+doubt*doubt)
}

// pace is the share of their full pace at which new plans grow.
func (t *Trial) pace() float64 {
	pace := 1.0
	for _, s := range t.signals {
		switch {
		case s.kind == loss: // On a shared machine, harm may take seconds to show.
			pace = min(pace, max(calmLoss/(s.watch.usual+1e-9), slowestPace))
		case s.kind == body && s.say == 1 && s.unheard < second:
			effect := s.trend.effect(t.work.steady(), s.forecast.noticeable(0))
			pace = min(pace, max((creepFrom-effect)/(creepFrom-slowFrom), creep))
		}
	}
	if !t.cfg.Breaker { // It hears late, and the cells' pace should be the one that binds.
		return pace * fleetPace
	}
	return pace
}
