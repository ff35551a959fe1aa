package harm

import "slices"

// A trend is the slope of a level against the work that each slice had. It paces new plans, and convicts nothing.
// A queue that has begun to show is near its limit, and much more work could be added before that was beyond chance.
type trend struct{ seen, work, level, xx, xy float64 }

// add compares a slice with the last second or so. A drift then teaches it little, and the coin much.
func (t *trend) add(work, level, noise float64) {
	const keep = 1 - 1/trendMemory
	t.seen++
	dx, dy, gain := work-t.work, level-t.level, max(1/t.seen, 1.0/second)
	if t.work, t.level = t.work+gain*dx, t.level+gain*dy; t.seen > 1 {
		t.xx, t.xy = keep*t.xx+dx*dx, keep*t.xy+dx*clip(dy, 4*noise)
	}
}

// effect is what some work adds. The less that is known, the nearer it is to nothing.
func (t *trend) effect(work, noise float64) float64 {
	doubt := noise * work / trendPrior
	return work * ratio(t.xy, t.xx+doubt*doubt)
}

// pace takes a slice, and returns the share of their full pace at which new plans grow. They shrink if it is negative.
func (t *Trial) pace(alone bool) float64 {
	pace, weight := 1.0, 1.0
	if t.wary--; t.wary > 0 {
		weight = waryBy
	}
	for _, s := range t.signals {
		if s.kind == body && s.say == 1 && s.unheard < second && !t.broke {
			pace = min(pace, (stopAt-weight*s.trend.effect(t.work.steady(), s.forecast.noticeable(0)))/(stopAt-slowFrom))
		}
	}
	if pace <= -1 && t.wary <= 0 {
		t.wary = waryFor
	}
	if !t.cfg.Breaker && alone {
		return max(alonePace*pace, 1)
	} else if !t.cfg.Breaker { // It hears late, and the cells' pace should be the one that binds.
		return max(fleetPace*pace, 1)
	}
	return max(pace, -1)
}

// readsTrends reports whether some endpoint has the requests for a start's tosses to show anything.
func (t *Trial) readsTrends() bool {
	return slices.ContainsFunc(t.signals, func(s *signal) bool { return s.requests >= fullSay })
}
