package advice

import (
	"cmp"
	"slices"
)

// Gains is what a pool adds to the value that is delivered, by its size. It begins at zero, which it leaves out, and is flat past its end.
type Gains []Point

// Point says that so many slots add a value in each second.
type Point struct{ Slots, Value float64 }

// step is the way to the i'th point from the one before.
func (g Gains) step(i int) Point {
	if i == 0 {
		return g[0]
	}
	return Point{g[i].Slots - g[i-1].Slots, g[i].Value - g[i-1].Value}
}

func (p Point) slope() float64 { return p.Value / p.Slots }

// tangent is the slope at the i'th point. A harmonic mean keeps the curve from overshooting its points.
func (g Gains) tangent(i int) float64 {
	if i < 0 {
		return g[0].slope()
	}
	if i+1 == len(g) || g.step(i).Value*g.step(i+1).Value <= 0 {
		return 0
	}
	a, b := g.step(i), g.step(i+1)
	return 3 * (a.Slots + b.Slots) / ((a.Slots+2*b.Slots)/a.slope() + (2*a.Slots+b.Slots)/b.slope())
}

// At reads the curve by cubic interpolation. With straight lines the best size would always be at a point, and jump between them.
func (g Gains) At(slots float64) float64 {
	i := slices.IndexFunc(g, func(p Point) bool { return p.Slots > slots })
	if i < 0 {
		return g.end().Value
	}
	step := g.step(i)
	left := (g[i].Slots - slots) / step.Slots
	bend := left*(g.tangent(i-1)-step.slope()) + (1-left)*(step.slope()-g.tangent(i))
	return g[i].Value - left*step.Value + left*(1-left)*step.Slots*bend
}

func (g Gains) end() Point {
	if len(g) == 0 {
		return Point{}
	}
	return g[len(g)-1]
}

// toward returns a weighted mean of two curves, at the points of next, which has the given weight.
func (g Gains) toward(next Gains, weight float64) (mean Gains) {
	for _, p := range next {
		mean = append(mean, Point{p.Slots, (1-weight)*g.At(p.Slots) + weight*p.Value})
	}
	return mean
}

// times returns the curve for so many times the requests.
func (g Gains) times(factor float64) (scaled Gains) {
	for _, p := range g {
		scaled = append(scaled, Point{p.Slots * factor, p.Value * factor})
	}
	return scaled
}

// merge returns what several curves gain together, if each slot goes where it gains most.
func merge(curves []Gains) (all Gains) {
	type step struct {
		Point
		// promise is the best slope of this step and of those that it leads to.
		promise float64
	}
	var steps []step
	for _, g := range curves {
		own, promise := make([]step, len(g)), 0.0
		for i := range slices.Backward(g) {
			promise = max(promise, g.step(i).slope())
			own[i] = step{g.step(i), promise}
		}
		steps = append(steps, own...)
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(b.promise, a.promise) })
	for _, s := range steps {
		all = append(all, Point{all.end().Slots + s.Slots, all.end().Value + s.Value})
	}
	return all
}
