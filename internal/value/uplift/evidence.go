package uplift

import (
	"math"
	"time"
)

// evidence is what a stretch of records says about θ in one cell, where the uplift is x·θ.
//
// x is (mid, 1, lean): the midpoint of the hint and the peer hint, and how far the hint lies above it.
// Let z = treated - probability, D = delivered and R = outcome - baseline curve.
// The coin makes z independent of all that came before it, so Σ z x (R - D x·θ) has mean zero:
// Effect is about Normal(Reach θ, Noise). This z weighs a request by p(1-p), the most that its coin
// can tell, so that rare exploration and rare holdouts add up without huge weights.
//
// Where features predicted a multiple of the typical uplift, D is that multiple. So θ stays that of a typical request, whichever get the plan.
type evidence struct {
	From, To time.Duration

	Effect vector // Σ z x R
	Reach  matrix // Σ z D x xᵀ
	Noise  matrix // Σ z² R² x xᵀ, but for Overlap

	// When a missing outcome is zero, R² = outcome² + curve² - 2 outcome curve arrives in two pieces.
	// Overlap sums the last term, which applies only if both pieces are in the same stretch.
	Overlap      matrix
	OverlapDelay float64 // Overlap's last element, weighted by each outcome's delay in seconds.

	Weight, Hint, HintSquared float64 // Σ z² times 1, mid and mid².
	Tilt                      float64 // Σ z over the requests that count. Its mean is zero unless the coin has a say in which do.

	Late float64 // Σ z² over the outcomes that came apart from their requests.

	Treated, Delivered, Untreated uint64

	// Awaiting says that requests have been counted as zero, and that no outcome has come since.
	Awaiting bool
}

// observe adds a randomized record, given the curve's prediction for it and how late it is.
func (e *evidence) observe(r *Record, counts bool, predicted, delaySeconds float64) {
	n, y := indicator(counts), r.Outcome*indicator(r.HasOutcome)
	z, zz := r.contrast()
	x := vector{r.Hint + r.Shift/2, 1, -r.Shift / 2}

	residual := y - n*predicted
	e.Effect = e.Effect.plus(x.times(z * residual))
	e.Noise.addSquare(zz*residual*residual, &x)
	if !counts {
		overlap := 2 * zz * y * predicted
		e.Overlap.addSquare(overlap, &x)
		e.OverlapDelay += overlap * delaySeconds
		e.Late += zz
		return
	}
	e.Weight += zz
	e.Tilt += z
	e.Hint += zz * x[0]
	e.HintSquared += zz * x[0] * x[0]
	if !r.Treated {
		e.Untreated++
		return
	}
	e.Treated++
	if r.Delivered {
		e.Delivered++
		e.Reach.addSquare(z*r.Features.Predicted(), &x)
	}
}

// then joins e with the stretch that follows it.
func (e evidence) then(f *evidence) evidence {
	return evidence{
		From: e.From, To: f.To,
		Effect: e.Effect.plus(f.Effect), Reach: e.Reach.plus(f.Reach), Noise: e.Noise.plus(f.Noise),
		Overlap: e.Overlap.plus(f.Overlap), OverlapDelay: e.OverlapDelay + f.OverlapDelay,
		Weight: e.Weight + f.Weight, Hint: e.Hint + f.Hint, HintSquared: e.HintSquared + f.HintSquared, Tilt: e.Tilt + f.Tilt, Late: e.Late + f.Late,
		Treated: e.Treated + f.Treated, Delivered: e.Delivered + f.Delivered, Untreated: e.Untreated + f.Untreated,
	}
}

// noise is the covariance of Effect.
func (e *evidence) noise() matrix {
	if e.Overlap[1][1] == 0 {
		return e.Noise
	}
	delay := e.OverlapDelay / e.Overlap[1][1]
	// The delay counts twice, because an outcome that straddles a boundary pushes the stretches on
	// its two sides apart, which would look like a change.
	together := min(max(1-2*delay/(e.To-e.From).Seconds(), 0), 1)
	if v := e.Noise.plus(e.Overlap.times(-together)); v[1][1] > 0 && v[0][0] >= 0 && v[2][2] >= 0 && v.ridged().determinant() > 0 {
		return v
	}
	return e.Noise
}

// uneven reports whether one arm is clearly short of requests that count.
func (e *evidence) uneven() bool { return math.Abs(e.Tilt) > runningUnevenSigmas*math.Sqrt(e.Weight) }

// gainSigmas is more than a 95% interval's, since a withdrawn plan is looked at every second, in windows that were chosen for looking like a change.
const gainSigmas = 3

// helps reports whether the records alone, with no prior, show a gain. usual is as for [belief.update].
func (e *evidence) helps(usual float64) bool { return e.gain(usual) > gainSigmas }

// gain is in standard errors, and zero for a loss.
func (e *evidence) gain(usual float64) float64 {
	if !e.readable() || !(e.Effect[1] > 0) {
		return 0
	}
	return e.Effect[1] / math.Sqrt(max(e.variance(), usual)*e.Weight)
}

// proven is the squared effect less what luck could give, over the variance of a record. It is 0 if there are hints.
func (e *evidence) proven() float64 {
	const sigmas = 3
	if !e.readable() || e.HintSquared > 0 || !(e.Reach[1][1] > 0) {
		return 0
	}
	return max(e.Effect[1]*e.Effect[1]/e.variance()-sigmas*sigmas*e.Weight, 0) / (e.Reach[1][1] * e.Reach[1][1])
}

// wild reports whether e's outcomes or hints went beyond all that these usual ranges let through.
func (e *evidence) wild(outcomes, hints extremes) bool {
	width, size := (1+spanSlack)*outcomes.width(), (1+spanSlack)*hints.size()
	return e.noise()[1][1] > width*width*(e.Weight+e.Late) || e.meanSquaredHint() > size*size
}

// variance is that of one record's R.
func (e *evidence) variance() float64 {
	if e.Weight == 0 {
		return 0
	}
	return e.noise()[1][1] / e.Weight
}

func (e *evidence) meanSquaredHint() float64 {
	if e.Weight == 0 {
		return 0
	}
	return e.HintSquared / e.Weight
}
