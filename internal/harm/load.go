package harm

import "math"

// load takes out of a level what the slice's own requests explain: how much work they brought, and how large each was.
type load struct {
	seen   float64
	usual  [2]float64
	last   [2]float64
	level  float64
	xy, xx [2]float64
}

// adjust regresses the change from one slice to the next, so that a slow drift teaches it nothing.
func (l *load) adjust(level, work, logSize float64) float64 {
	l.seen++
	x, change := [2]float64{math.Log(work), logSize}, level-l.level
	var slopes [2]float64
	l.level = level
	for i := range x {
		l.usual[i] += max(1/50.0, 1/l.seen) * (x[i] - l.usual[i])
		slopes[i] = min(max(l.xy[i]/(l.xx[i]+0.05), 0), 1.5)
		level, change = level-slopes[i]*clip(x[i]-l.usual[i], 0.7), change-slopes[i]*(x[i]-l.last[i])
	}
	for i := range x {
		if dx := x[i] - l.last[i]; l.seen > 1 {
			const keep = 1 - 1/200.0
			l.xy[i], l.xx[i] = keep*l.xy[i]+dx*(clip(change, 0.5)+slopes[i]*dx), keep*l.xx[i]+dx*dx
		}
	}
	l.last = x
	return level
}
