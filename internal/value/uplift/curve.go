package uplift

import (
	"math"
	"time"
)

// A curve predicts a segment's outcome without extra work, as a straight line in the hints' level.
type curve struct {
	N, L, LL, Y, LY float64       // Least-squares sums.
	Born            time.Duration // When an Estimator began it,
	Used            time.Duration // and last had a record for it.
	Levels          bound
	Answers         answers // Of all the segment's requests, treated or not.
	// An Estimator also keeps the usual ranges of those requests' outcomes and levels.
	OutcomeSpan, LevelSpan span
}

// add takes an untreated record, for which n says whether it counts as a request.
func (c *curve) add(r *Record, n float64) {
	y := r.Outcome * indicator(r.HasOutcome)
	c.N += n
	c.L += n * r.Level
	c.LL += n * r.Level * r.Level
	c.Y += y
	c.LY += y * r.Level
}

// learn is add for an Estimator, which takes any record and forgets old ones.
func (c *curve) learn(r *Record, counts bool) {
	if r.Treated {
		return
	}
	if c.add(r, indicator(counts)); c.N > curveMemory {
		c.scale(0.95)
	}
}

// admit notes any record of the segment, and brings its level within bounds.
func (c *curve) admit(r *Record) {
	c.Answers.add(r)
	c.Levels.learn(r.Level)
	r.Level = c.Levels.clip(r.Level)
}

func (c *curve) scale(k float64) {
	c.N, c.L, c.LL, c.Y, c.LY = c.N*k, c.L*k, c.LL*k, c.Y*k, c.LY*k
}

// tame brings a record's level and outcome near their usual ranges. A curve that lies outside those
// was made from wild numbers or in other units, and starts again.
func (c *curve) tame(now time.Duration, r *Record, missingIsZero bool) {
	c.LevelSpan.learn(now, 0)
	c.LevelSpan.learn(now, r.Level)
	r.Level = c.LevelSpan.clip(r.Level)
	if missingIsZero {
		c.OutcomeSpan.learn(now, 0)
	}
	if r.HasOutcome {
		c.OutcomeSpan.learn(now, r.Outcome)
		r.Outcome = c.OutcomeSpan.clip(r.Outcome)
	}
	if c.N < curveWarmup {
		return
	}
	usual, levels := c.OutcomeSpan.usual(), (1+spanSlack)*c.LevelSpan.usual().size()
	mean := c.Y / c.N
	if within := min(max(mean, usual.Low), usual.High); math.Abs(mean-within) > usual.width() || c.LL > c.N*levels*levels {
		c.N, c.L, c.LL, c.Y, c.LY = curveWarmup, 0, 0, curveWarmup*within, 0
	}
}

func (c *curve) line() (intercept, slope float64) { return fitLine(c.N, c.L, c.LL, c.Y, c.LY) }

// fitLine shrinks the slope as if by a few more points, so that the first records cannot tilt it wildly.
func fitLine(n, l, ll, y, ly float64) (intercept, slope float64) {
	if n == 0 {
		return 0, 0
	}
	level := l / n
	if spread := ll - level*l + level*level + 1e-9*ll; spread > 0 {
		slope = (ly - level*y) / spread
	}
	return y/n - slope*level, slope
}
