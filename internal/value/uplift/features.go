package uplift

import "github.com/lanternfeed/ebb/internal/value/learner"

// A setting is what a record is seen against.
type setting struct {
	predicted float64 // its outcome
	usual     extremes
	delay     float64 // in seconds
}

// learnUplift passes a randomized record of a cell to the learner.
func (e *Estimator) learnUplift(cell Cell, r *Record, in setting) {
	if r.Features.Layout == 0 {
		return
	}
	z, zz := r.contrast()
	s := e.sample(cell, r, z, zz, in)
	s.Reach *= indicator(r.Treated && r.Delivered)
	e.learner.Observe(e.now, &s)
}

// learnOutcome is as learnUplift, for any record of a segment. The prediction must not depend on the record's features.
func (e *Estimator) learnOutcome(segment string, r *Record, in setting) {
	if r.Features.Layout == 0 {
		return
	}
	s := e.sample(Cell{Segment: segment}, r, 1/r.SampleRate, 1/(r.SampleRate*r.SampleRate), in)
	s.Effect, s.Features.Factor = s.Effect+s.Reach*in.predicted, 0
	e.learner.Observe(e.now, &s)
}

func (e *Estimator) sample(cell Cell, r *Record, z, zz float64, in setting) learner.Sample {
	n, y := indicator(r.counts(e.missingIsZero)), r.Outcome*indicator(r.HasOutcome)
	residual := y - n*in.predicted
	return learner.Sample{
		Segment: cell.Segment, Plan: cell.Plan, Version: cell.Version, Features: r.Features, Issued: r.Issued,
		Effect: z * residual, Reach: z * n, Noise: zz * residual * residual,
		Overlap: (1 - n) * 2 * zz * y * in.predicted, Delay: in.delay, Range: in.usual.width(), Outcome: y,
	}
}
