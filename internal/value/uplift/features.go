package uplift

import "github.com/lanternfeed/ebb/internal/value/learner"

// learnUplift passes a randomized record of a cell to the learner, with the curve's prediction for it and its delay in seconds.
func (e *Estimator) learnUplift(cell Cell, r *Record, predicted, delay float64) {
	if r.Features.Layout == 0 {
		return
	}
	z, zz := r.contrast()
	s := e.sample(cell, r, z, zz, predicted, delay)
	s.Reach *= indicator(r.Treated && r.Delivered)
	e.learner.Observe(e.now, &s)
}

// learnOutcome is as learnUplift, for any record of a segment whose mean outcome is about mean.
func (e *Estimator) learnOutcome(segment string, r *Record, mean, delay float64) {
	if r.Features.Layout == 0 {
		return
	}
	s := e.sample(Cell{Segment: segment}, r, 1/r.SampleRate, 1/(r.SampleRate*r.SampleRate), mean, delay)
	s.Effect, s.Features.Factor = s.Effect+s.Reach*mean, 0
	e.learner.Observe(e.now, &s)
}

func (e *Estimator) sample(cell Cell, r *Record, z, zz, predicted, delay float64) learner.Sample {
	n, y := indicator(r.counts(e.missingIsZero)), r.Outcome*indicator(r.HasOutcome)
	residual := y - n*predicted
	return learner.Sample{
		Segment: cell.Segment, Plan: cell.Plan, Version: cell.Version, Features: r.Features, Issued: r.Issued,
		Effect: z * residual, Reach: z * n, Noise: zz * residual * residual,
		Overlap: (1 - n) * 2 * zz * y * predicted, Delay: delay, Answered: y != 0,
	}
}
