package scenario

import (
	"math"
	"time"
)

// Curve is a value over time: linear between its points and flat outside them.
// An empty curve is 0.
type Curve []Point

// Point is one corner of a Curve.
type Point struct {
	At    time.Duration
	Value float64
}

// At is the curve's value at t.
func (c Curve) At(t time.Duration) float64 {
	if len(c) == 0 {
		return 0
	}
	if t < c[0].At {
		return c[0].Value
	}
	for i := 1; i < len(c); i++ {
		if a, b := c[i-1], c[i]; t < b.At {
			return a.Value + (b.Value-a.Value)*float64(t-a.At)/float64(b.At-a.At)
		}
	}
	return c[len(c)-1].Value
}

// Max is the greatest value of a curve that is nowhere negative.
func (c Curve) Max() float64 {
	var most float64
	for _, p := range c {
		most = max(most, p.Value)
	}
	return most
}

const curveForm = "a curve is a number or [[t_s, value], ...] in order of time"

// UnmarshalYAML reads a number or a list of points. Two points at one time make
// a step.
func (c *Curve) UnmarshalYAML(unmarshal func(any) error) error {
	var flat float64
	if unmarshal(&flat) == nil {
		*c = Curve{{Value: flat}}
		return nil
	}
	var points [][]float64
	if unmarshal(&points) != nil || len(points) == 0 {
		return refuse(unmarshal, curveForm)
	}
	*c = make(Curve, len(points))
	for i, p := range points {
		if len(p) != 2 || !(math.Abs(p[0]) <= maxSeconds) || i > 0 && p[0] < points[i-1][0] {
			return refuse(unmarshal, curveForm)
		}
		(*c)[i] = Point{Seconds(p[0]).Duration(), p[1]}
	}
	return nil
}
