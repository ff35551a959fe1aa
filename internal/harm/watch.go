package harm

import "math"

// A watch notices that a signal has risen. That is a symptom: it decides how hard to test, and convicts nothing.
type watch struct {
	seen float64
	// usual is the level of the last half minute, and known the highest that has lately been told of.
	usual, known float64
	// risen is the size of the last rise, until that has passed.
	risen float64
	// Each view is the level over one of viewSpans, with its usual distance from usual.
	views [len(viewSpans)]struct{ level, spread float64 }
	// latest has the last few levels whatever the dose, for the breaker. The newest is first.
	latest [second]float64
}

var viewSpans = [...]float64{3, 10, 30}

// observe takes the level of a slice in which plans ran. It returns the size of a new rise, or zero, and the view that showed it.
func (w *watch) observe(level, scale, sigmas float64) (rise float64, view int) {
	if w.seen++; w.seen == 1 {
		w.usual, w.known = level, level
	}
	for i, span := range viewSpans {
		v := &w.views[i]
		v.level += max(1/span, 1/w.seen) * (level - v.level)
		above := v.level - w.usual
		if w.seen <= span {
			v.spread = 1.3 * scale / math.Sqrt(span)
			continue
		}
		if bar := min(max(sigmas*1.25*v.spread, 0.8*harmful), 2*gross); rise == 0 && above > bar && v.level > w.known+bar/2 {
			rise, view = max(above, 0.8*(w.views[0].level-w.usual)), i
			w.known, w.risen = max(v.level, w.views[0].level), rise
		}
		v.spread += max(1/300.0, 1/(w.seen+25)) * (min(math.Abs(above), 3*v.spread+0.005) - v.spread)
	}
	w.usual += max(1/150.0, 1/w.seen) * clip(level-w.usual, 4*scale)
	w.known = max(w.known+(w.usual-w.known)/100, min(w.known, w.views[1].level)) // A rise is not told of again while it lasts.
	return rise, view
}

// passed reports, once for each rise, that the level is back to usual although the plans still run.
func (w *watch) passed() bool {
	if w.risen == 0 || w.views[0].level-w.usual > passedAt*w.risen {
		return false
	}
	w.risen = 0
	return true
}

func (w *watch) note(level float64) {
	copy(w.latest[1:], w.latest[:])
	w.latest[0] = level
}

// trouble returns by how much the last two slices were both over the usual, or zero unless that is gross. One dire slice is enough.
func (w *watch) trouble() float64 {
	if level := min(w.latest[0], w.latest[1]); w.isGross(level) {
		return level - w.usual
	}
	if w.isDire() {
		return w.latest[0] - w.usual
	}
	return 0
}

// isDire reports whether the last slice was so slow that requests may be about to fail.
func (w *watch) isDire() bool { return w.isGross(w.latest[0]) && w.latest[0]-w.usual > dire }

func (w *watch) isGross(level float64) bool {
	return w.seen > 2*second && level-w.usual > max(gross, grossSigmas*1.25*w.views[0].spread)
}

// drains reports whether the level has clearly fallen in the last second.
func (w *watch) drains() bool { return w.latest[0] < w.latest[second-1]-0.1 }
