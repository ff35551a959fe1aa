// Package cost learns what a stage's work takes, by its size. Gates count the samples, each dispatcher
// learns from them when calls will end, and the leader what requests should pay. It does no I/O and reads no clock.
//
// journal/learning-costs.md has the designs that were tried.
package cost

import (
	"slices"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Curve is a mean cost by size. It runs straight between its points, and on from the last. The zero value costs nothing.
type Curve struct {
	points []point // by size, from size 0
	slope  float64
}

type point struct{ size, cost float64 }

// Proportional is the curve of a cost that has no fixed part.
func Proportional(perUnit float64) Curve { return Curve{slope: perUnit} }

// At returns the cost of a size.
func (c Curve) At(size float64) float64 {
	var from point
	for _, to := range c.points {
		if size < to.size {
			return from.cost + (to.cost-from.cost)*(size-from.size)/(to.size-from.size)
		}
		from = to
	}
	return from.cost + c.slope*(size-from.size)
}

// Plus returns c with so many times another curve added. Its points are those of whichever has more.
func (c Curve) Plus(other Curve, times float64) Curve {
	sum := Curve{slices.Clone(c.points), c.slope + times*other.slope}
	if len(other.points) > len(c.points) {
		sum.points = slices.Clone(other.points)
	}
	for i, p := range sum.points {
		sum.points[i].cost = c.At(p.size) + times*other.At(p.size)
	}
	return sum
}

// Proto returns nil for a curve with no points, which its slope describes.
func (c Curve) Proto() *pb.CostCurve {
	if len(c.points) == 0 {
		return nil
	}
	m := &pb.CostCurve{Slope: float32(c.slope)}
	for _, p := range c.points {
		m.Sizes, m.Costs = append(m.Sizes, float32(p.size)), append(m.Costs, float32(p.cost))
	}
	return m
}

// CurveOf is the inverse of Proto. In place of a curve that is missing or makes no sense, it returns a proportional one.
func CurveOf(m *pb.CostCurve, perUnit float64) Curve {
	n := len(m.GetSizes())
	if n == 0 || n > maxPoints || n != len(m.Costs) || !sane(m.Slope) || !sane(m.Sizes...) || !sane(m.Costs...) || !slices.IsSorted(m.Sizes) {
		return Proportional(perUnit)
	}
	c := Curve{slope: float64(m.Slope)}
	for i, size := range m.Sizes {
		c.points = append(c.points, point{float64(size), float64(m.Costs[i])})
	}
	return c
}

// sane reports whether an honest peer could have sent the numbers.
func sane(numbers ...float32) bool {
	return !slices.ContainsFunc(numbers, func(x float32) bool { return !(x >= 0 && x < 1e30) })
}
