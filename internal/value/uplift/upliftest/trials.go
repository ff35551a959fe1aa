package upliftest

import (
	"math/rand/v2"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// An Outcome is a kind of outcome, and the mean that it has without extra work.
type Outcome struct {
	Name string
	Mean float64
	Draw func(r *rand.Rand, mean float64) float64
}

// Normal has a spread of 1.
func Normal() Outcome {
	return Outcome{"normal", 1, func(r *rand.Rand, mean float64) float64 { return mean + r.NormFloat64() }}
}

// Clicks are 1 at the given rate, and otherwise 0.
func Clicks(rate float64) Outcome {
	return Outcome{"clicks", rate, func(r *rand.Rand, mean float64) float64 {
		if r.Float64() < mean {
			return 1
		}
		return 0
	}}
}

// Lognormal is skewed, like revenue or time watched.
func Lognormal(sigma float64) Outcome {
	return Outcome{"lognormal", 1, func(r *rand.Rand, mean float64) float64 { return mean * lognormal(r, sigma) }}
}

// Purchases are 0 but for a share of requests, which have skewed amounts. A plan changes how many buy.
func Purchases(share float64) Outcome {
	return Outcome{"purchases", 1, func(r *rand.Rand, mean float64) float64 {
		if r.Float64() < share*mean {
			return lognormal(r, 1.5) / share
		}
		return 0
	}}
}

// Windfalls are bell-shaped, but for a share of large ones that make up the mean. A plan changes how many those are.
func Windfalls(share float64) Outcome {
	return Outcome{"windfalls", 1, func(r *rand.Rand, mean float64) float64 {
		return r.NormFloat64() + Clicks(share).Draw(r, share*mean)/share
	}}
}

// A Trial is an experiment on one plan, which multiplies the mean outcome by Factor.
type Trial struct {
	Outcome  Outcome
	Requests int
	Holdout  float64
	Factor   float64
	// Sticky holds out users in place of requests.
	Sticky bool
	// LargeHints is the share of requests hinted 1,000 times higher, to no effect.
	LargeHints float64
}

// Repeat runs t with n seeds, and counts the intervals that were given, and those that held the truth.
func (t Trial) Repeat(n int) (given, held int) {
	truth := t.Outcome.Mean * (t.Factor - 1)
	for seed := range uint64(n) {
		if i := t.run(seed); i != nil {
			if given++; i.Low <= truth && truth <= i.High {
				held++
			}
		}
	}
	return given, held
}

func (t Trial) run(seed uint64) *uplift.Interval {
	random, tally := rand.New(rand.NewPCG(seed, uint64(t.Requests))), uplift.NewTally(false)
	r := uplift.Record{First: true, HasOutcome: true}
	r.Assignment = token.Assignment{ID: token.ID{Source: random.Uint64()}, Plan: "p", Probability: 1 - t.Holdout, SampleRate: 1}
	for range t.Requests {
		r.ID.Seq, r.User, r.Level = r.ID.Seq+1, random.Uint64(), 0.5+random.Float64()
		if t.LargeHints > 0 && random.Float64() < t.LargeHints {
			r.Level *= 1000
		}
		r.Treated = random.Float64() >= t.Holdout
		mean := t.Outcome.Mean
		if r.Delivered, r.Sticky = r.Treated, t.Sticky && !r.Treated; r.Treated {
			mean *= t.Factor
		}
		r.Outcome = t.Outcome.Draw(random, mean)
		_ = tally.Add(&r) // One cell always fits.
	}
	if !t.Sticky {
		return tally.Plans()[0].Uplift
	}
	if rows := tally.Sticky(); len(rows) > 0 {
		return rows[0].Difference
	}
	return nil
}
