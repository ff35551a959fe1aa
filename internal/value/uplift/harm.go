package uplift

import (
	"math"
	"time"
)

const (
	// falseAlarmsPerDay bounds the chance that a harmless plan is found harmful in a day, over all its segments.
	falseAlarmsPerDay = 0.02
	// A window's length lies in one of so many doublings, and windows of one length begin at so many places in each.
	windowSizes, windowStarts = 16, 6
	// A cohort is judged once this share of its outcomes should have come, and they have stopped coming.
	ripeShare = 0.9
)

// A score holds the sums that test whether a plan lowers outcomes. They allow for any baseline line
// afterwards, so a request and its outcome need not come together.
type score struct {
	Weight float64 // Σ |z| over the requests that were assigned.
	Effect vector  // Σ z times the outcome, 1 and the level.
	Reach  float64 // Σ z over the replies that were delivered.
	// Shown is weighted by z², and Expected by the mean of z² over the coin.
	Shown, Expected squares
	Assigned        tilt
	Controls        controls
}

// squares are the weighted sums of a least-squares fit of the outcome Y to the level L.
type squares struct{ N, L, LL, Y, LY, YY float64 }

func (s *squares) add(k float64, t squares) {
	*s = squares{s.N + k*t.N, s.L + k*t.L, s.LL + k*t.LL, s.Y + k*t.Y, s.LY + k*t.LY, s.YY + k*t.YY}
}

func (s *squares) about(a, b float64) float64 {
	return s.YY - 2*a*s.Y - 2*b*s.LY + a*a*s.N + 2*a*b*s.L + b*b*s.LL
}

func (s *score) add(r *Record, counts bool) {
	n, y := indicator(counts), r.Outcome*indicator(r.HasOutcome)
	z, zz := r.contrast()
	own := squares{n, n * r.Level, n * r.Level * r.Level, y, y * r.Level, y * y}
	s.Weight += math.Abs(z) * indicator(r.First)
	s.Effect = s.Effect.plus(vector{y, n, n * r.Level}.times(z))
	s.Reach += z * n * indicator(r.Delivered)
	s.Shown.add(z*z, own)
	s.Expected.add(2*zz-z*z, own)
	if r.First {
		s.Assigned = s.Assigned.plus(tilt{z, zz})
	}
	if !r.Treated {
		s.Controls = s.Controls.plus(controls{indicator(r.First), indicator(y != 0)})
	}
}

func (s *score) join(t *score) {
	s.Weight, s.Effect = s.Weight+t.Weight, s.Effect.plus(t.Effect)
	s.Reach += t.Reach
	s.Shown.add(1, t.Shown)
	s.Expected.add(1, t.Expected)
	s.Assigned, s.Controls = s.Assigned.plus(t.Assigned), s.Controls.plus(t.Controls)
}

// scale multiplies every z.
func (s *score) scale(k float64) {
	was := *s
	*s = score{Weight: k * was.Weight, Effect: was.Effect.times(k), Reach: k * was.Reach, Controls: was.Controls}
	s.Assigned = tilt{k * was.Assigned.Sum, k * k * was.Assigned.Variance}
	s.Shown.add(k*k, was.Shown)
	s.Expected.add(k*k, was.Expected)
}

func (s *score) sigmas() float64 {
	effect, variance := s.effect()
	return effect / math.Sqrt(variance)
}

// effect is Σ z times the outcomes' distance from their line. With a third of the shown variance and two thirds of the
// expected, its tail is no heavier than a normal one's, however skewed the outcomes (Delyon, 2009).
func (s *score) effect() (effect, variance float64) {
	e := &s.Expected
	a, b := fitLine(e.N, e.L, e.LL, e.Y, e.LY)
	shown, rounding := s.Shown.about(a, b), 1e-12*e.YY
	return s.Effect.dot(vector{1, -a, -b}), max(shown, (shown+2*e.about(a, b))/3, rounding)
}

// harmSigmas is the loss that counts as proof, in a window of a plan that is measured in so many
// segments. Half of the allowance goes to the window that starts with the cell, and half to all the others of a day.
func harmSigmas(length time.Duration, whole bool, segments int) float64 {
	tries := float64(2 * windowSizes * segments)
	if !whole {
		tries *= windowStarts * max(24/max(length, stretch).Hours(), 1)
	}
	return math.Sqrt(2 * math.Log(tries/falseAlarmsPerDay))
}

// A verdict is what a cell's cohorts say of harm. It stays valid however often it is asked for.
type verdict struct {
	settled bool // It is known how late outcomes come.
	loses   bool // The recent requests show some loss, once outcomes on their way are allowed for.
	hurts   bool // Their served replies show a clear one.
	proven  bool
	from    time.Duration // When the shortest window that proves it began.
}

// A measure says by how many standard errors a window shows a gain, and whether it shows that any earlier harm has ended.
type measure func(score) (sigmas float64, ended bool)

func anyHarm(s score) (sigmas float64, ended bool) { return s.sigmas(), false }

// A trial is a window of cohorts that grows into the past.
type trial struct {
	score
	measure       measure
	from, end     time.Duration
	proven, ended bool
}

// extend adds an older cohort, unless the trial is decided or the window would be longer than longest.
func (t *trial) extend(c *cohort, longest time.Duration, whole bool, segments int) {
	if t.end-c.Closed <= longest && !t.proven && !t.ended {
		t.end = max(t.end, c.Closed)
		t.join(&c.Score)
		sigmas, ended := t.measure(t.score)
		if t.ended = ended; sigmas < -harmSigmas(t.end-c.Opened, whole, segments) {
			t.proven, t.from = true, c.Opened
		}
	}
}

// judge tries every window that is no longer than the time since recent, the last change, and ends with
// the latest ripe cohort. It also tries those that end with a younger one, if the harm there is more than
// its late outcomes could undo. It leaves out times whose outcomes were far beyond usual.
func (c *cohorts) judge(now, recent time.Duration, usual extremes, segments int, by measure) verdict {
	arrivals, wild := c.arrivals(now), usual.size()+spanSlack*usual.width()
	ripe, early := trial{measure: by}, trial{measure: by}
	var latest cohort
	count := func(c *cohort) {
		latest.Score.join(&c.Score)
		latest.Everyone.join(&c.Everyone)
	}
	for i := len(c.List) - 1; i >= 0 && arrivals.share != nil; i-- {
		own := c.List[i]
		if own.Score.Shown.YY > wild*wild*own.Score.Shown.N {
			continue
		}
		due := arrivals.due(now, &own)
		isRipe := arrivals.settled && arrivals.overall(due) >= ripeShare
		hope, bounded := arrivals.hope(&own, due)
		best := own
		best.allow(hope)
		own.allow(arrivals.credit(&own, due))
		own.weighByPrecision()
		best.weighByPrecision()
		if isRipe && (ripe.end > 0 || c.finished(now, i)) {
			ripe.extend(&own, now-recent, i == 0, segments)
		}
		if bounded && (early.end > 0 || c.finished(now, i)) {
			early.extend(&best, now-recent, i == 0, segments)
		}
		switch {
		case own.Closed < recent && latest.Score.Weight > 0:
		case arrivals.settled:
			count(&own)
		case early.end > 0:
			count(&best)
		}
	}
	return verdict{
		settled: arrivals.settled, loses: latest.Score.sigmas() < 0 || latest.Everyone.Score.sigmas() < 0, hurts: latest.Score.sigmas() < -z95,
		proven: ripe.proven || early.proven, from: max(ripe.from, early.from),
	}
}
