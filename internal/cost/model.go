package cost

import (
	"math"
	"slices"
	"time"
)

// Model is one stage's cost, in seconds. The zero value has seen nothing.
//
// Its shape is a fixed part and a part that grows with size, and bends away from that line only as far as the samples
// of a band of size demand. The shape takes many samples, and is remembered for long. The level follows the latest,
// of whatever size. So when a slow spell ends, small requests show it for the large ones that are still refused.
type Model struct {
	seen Samples
	// levelled is how many samples the level rests on.
	levelled float64
	// strays are the latest samples, for as long as all have been far off to one side. They are chance, or the start of a new level.
	strays Samples
	// squares is the sum of the squared relative errors of so many samples.
	squares, judged float64

	fixed, perUnit float64
	curve          Curve
}

// Known reports whether there has been a sample.
func (m *Model) Known() bool { return !m.seen.Empty() }

// Curve returns the mean cost. Past the sizes that have been seen, it grows by no more than the stated cost of a
// unit. A guess that is too low is then put right by the work that it lets in, and one too high would keep that out.
func (m *Model) Curve(stated float64) Curve {
	if !m.Known() {
		return Proportional(stated)
	}
	return Curve{m.curve.points, min(m.curve.slope, stated)}
}

// Line returns the fixed part and the cost of a unit of size that fit all sizes best.
func (m *Model) Line() (fixed, perUnit float64) { return m.fixed, m.perUnit }

// Spread is the standard deviation of the cost of one size, over its mean.
func (m *Model) Spread() float64 {
	return max(math.Sqrt((m.squares+spreadPrior*firstSpread*firstSpread)/(m.judged+spreadPrior)), leastSpread)
}

// PerUnit is the mean cost of a unit of size, over the work of all sizes. The model must be Known.
func (m *Model) PerUnit() float64 {
	all := m.seen.sum()
	return all.y / all.x
}

// UsualSize is that of the work which a typical unit of size belongs to. The model must be Known.
func (m *Model) UsualSize() float64 {
	all := m.seen.sum()
	return max(all.xx, all.x*all.x/all.n) / all.x
}

// Learn takes the samples of the time since the last call.
func (m *Model) Learn(elapsed time.Duration, latest *Samples) {
	if latest.Empty() {
		return
	}
	m.levelled *= fade(elapsed, levelMemory)
	m.forget(fade(elapsed, shapeMemory))
	var known Samples
	for _, b := range latest.bands {
		if at, found := m.seen.find(b.place); found && m.seen.bands[at].n >= knownBand {
			known.merge(b)
		} else {
			m.seen.merge(b)
		}
	}
	if !known.Empty() {
		m.follow(&known)
	}
	m.fit()
}

// forget keeps a share of the shape's samples, within the limits on their number.
func (m *Model) forget(keep float64) {
	n := m.seen.sum().n
	keep = min(max(keep, leastRemembered/n), mostRemembered/n, 1)
	for i := range m.seen.bands {
		m.seen.bands[i].fade(keep, 1)
	}
	m.seen.bands = slices.DeleteFunc(m.seen.bands, func(b band) bool { return b.n < forgotten*min(n*keep, 1) })
	m.squares, m.judged = m.squares*keep, m.judged*keep
}

// off returns how many samples there are, and the logarithm of what they took over what was expected.
func (m *Model) off(s *Samples) (n, by float64) {
	var took, expected float64
	for _, b := range s.bands {
		n, took, expected = n+b.n, took+b.y, expected+b.n*m.curve.At(b.mean().size)
	}
	return n, math.Log(took / expected)
}

// follow takes samples of sizes that are known.
func (m *Model) follow(latest *Samples) {
	_, by := m.off(latest)
	astray := math.Abs(by) > math.Log(strayBy)
	if n, before := m.off(&m.strays); n > 0 && (!astray || before*by < 0) {
		m.take(&m.strays)
	}
	if !astray {
		m.take(latest)
		return
	}
	for _, b := range latest.bands {
		m.strays.merge(b)
	}
	if n, by := m.off(&m.strays); n >= fewestStrays && math.Abs(by) > shiftSigmas*m.Spread()/math.Sqrt(n) {
		m.forget(0)
		m.shift(math.Exp(by), &m.strays)
		m.levelled = n
	}
}

// take counts samples as chance. One that met a hiccup counts for only so much.
func (m *Model) take(s *Samples) {
	spread := m.Spread()
	for i := range s.bands {
		b := &s.bands[i]
		b.fade(1, min(mostOff*m.curve.At(b.mean().size)/b.mean().cost, 1))
		m.squares, m.judged = m.squares+min(b.errors(m.curve), b.n*mostSpread*mostSpread), m.judged+b.n
	}
	n, by := m.off(s)
	m.levelled = n + min(max(m.levelled, spread*spread/(levelNoise*levelNoise)), m.seen.sum().n)
	m.shift(1+math.Expm1(by)*n/m.levelled, s)
}

// shift multiplies all costs, and then moves samples in.
func (m *Model) shift(times float64, s *Samples) {
	for i := range m.seen.bands {
		m.seen.bands[i].fade(1, times)
	}
	for _, b := range s.bands {
		m.seen.merge(b)
	}
	s.Clear()
}

func (m *Model) fit() {
	m.fitLine()

	// Earlier curves may still be in use, so the points are new.
	line := func(size float64) float64 { return m.fixed + m.perUnit*size }
	points, bend := make([]point, 0, len(m.seen.bands)+2), 1.0
	for i := range m.seen.bands {
		b := &m.seen.bands[i]
		mean, doubt := b.mean(), 1+bendSigmas*m.Spread()/math.Sqrt(b.n)
		cost := min(max(line(mean.size), mean.cost/doubt), mean.cost*doubt)
		if bend = cost / line(mean.size); i == 0 {
			points = append(points, point{0, m.fixed * bend})
		}
		points = append(points, point{mean.size, cost})
	}
	reach := extrapolated * points[len(points)-1].size
	m.curve = Curve{append(points, point{reach, line(reach) * bend}), m.perUnit * bend}
}

// fitLine finds the least squares of relative errors, with neither part negative. Where sizes are too alike to tell the parts apart, none is fixed.
func (m *Model) fitLine() {
	var w band
	for _, b := range m.seen.bands {
		cost := b.mean().cost
		b.fade(1/(cost*cost), 1)
		w.add(b)
	}
	n := w.n * (1 + math.Pow(m.Spread()/fixedShare, 2)/m.seen.sum().n)
	w.xx = max(w.xx, w.x*w.x/w.n)
	det := n*w.xx - w.x*w.x
	switch m.fixed, m.perUnit = (w.y*w.xx-w.xy*w.x)/det, (n*w.xy-w.x*w.y)/det; {
	case !(m.fixed > 0):
		m.fixed, m.perUnit = 0, max(w.xy/w.xx, math.SmallestNonzeroFloat32)
	case !(m.perUnit > 0):
		m.fixed, m.perUnit = w.y/w.n, 0
	}
}

func fade(elapsed, memory time.Duration) float64 {
	return math.Exp(-elapsed.Seconds() / memory.Seconds())
}
