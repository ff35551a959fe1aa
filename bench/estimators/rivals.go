package main

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// trusting keeps the prior.
type trusting struct{}

func (trusting) Observe(time.Duration, *uplift.Record) {}
func (trusting) Estimates() *ebbv1.Estimates           { return &ebbv1.Estimates{} }

// blind is the shipped estimator with no baseline curve but the segment's mean.
type blind struct{ *uplift.Estimator }

func (b blind) Observe(now time.Duration, r *uplift.Record) {
	flat := *r
	flat.Level = 0
	b.Estimator.Observe(now, &flat)
}

// uncontrolled is the shipped estimator without the holdout: treated requests are compared with
// the curve alone. It hides each held-out request's plan, so those only inform the curve.
type uncontrolled struct{ *uplift.Estimator }

func (u uncontrolled) Observe(now time.Duration, r *uplift.Record) {
	changed := *r
	if changed.Probability = 1e-9; !r.Treated {
		changed.Plan = ""
	}
	u.Estimator.Observe(now, &changed)
}

// decaying is the textbook design: the same contrast and curve, one half-life, one Gaussian prior.
type decaying struct {
	halfLife time.Duration
	now      time.Duration
	curves   map[string]*[5]float64      // n, level, level², y, level y
	cells    map[uplift.Cell]*[8]float64 // effect (2), reach (3), noise (3)
}

func newDecaying(halfLife time.Duration) *decaying {
	return &decaying{halfLife: halfLife, curves: map[string]*[5]float64{}, cells: map[uplift.Cell]*[8]float64{}}
}

func (d *decaying) forget(now time.Duration) {
	k := math.Exp2(-float64(now-d.now) / float64(d.halfLife))
	for _, c := range d.cells {
		*c = [8]float64{c[0] * k, c[1] * k, c[2] * k, c[3] * k, c[4] * k, c[5] * k * k, c[6] * k * k, c[7] * k * k}
	}
	d.now = now
}

func (d *decaying) Observe(now time.Duration, r *uplift.Record) {
	if now > d.now {
		d.forget(now)
	}
	if !r.HasOutcome {
		return
	}
	if d.curves[r.Segment] == nil {
		d.curves[r.Segment] = new([5]float64)
	}
	if d.cells[r.Cell()] == nil {
		d.cells[r.Cell()] = new([8]float64)
	}
	u, c := d.curves[r.Segment], d.cells[r.Cell()]
	if u[0] >= 10 {
		slope := (u[4] - u[1]*u[3]/u[0]) / (u[2] - u[1]*u[1]/u[0])
		residual := r.Outcome - (u[3]-slope*u[1])/u[0] - slope*r.Level
		p, h := r.Probability, r.Hint+r.Shift/2
		z, reach := -p, 0.0
		if r.Treated {
			z++
		}
		if r.Delivered {
			reach = z
		}
		noise := (z*z + p*(1-p)) / 2 * residual * residual
		for i, v := range [8]float64{z * residual * h, z * residual, reach * h * h, reach * h, reach, noise * h * h, noise * h, noise} {
			c[i] += v
		}
	}
	if !r.Treated {
		for i, v := range [5]float64{1, r.Level, r.Level * r.Level, r.Outcome, r.Level * r.Outcome} {
			u[i] += v
		}
	}
}

// Estimates uses the prior Normal((1, 0), I), which suits the scenario's units.
func (d *decaying) Estimates() *ebbv1.Estimates {
	out := &ebbv1.Estimates{}
	for cell, c := range d.cells {
		m00, m01, m11 := c[2], c[3], c[4]
		s00, s01, s11 := c[5]+m00*m00+m01*m01+1e-6, c[6]+m01*(m00+m11), c[7]+m01*m01+m11*m11+1e-6
		r0, r1, det := c[0]-m00, c[1]-m01, s00*s11-s01*s01
		w0, w1 := (s11*r0-s01*r1)/det, (s00*r1-s01*r0)/det
		half := (1 + m00*w0 + m01*w1) / 2
		out.Estimates = append(out.Estimates, &ebbv1.Estimate{Segment: cell.Segment, Plan: cell.Plan, A: half, C: half, B: m01*w0 + m11*w1})
	}
	return out
}
