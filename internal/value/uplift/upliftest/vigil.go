package upliftest

import (
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A Vigil watches one plan with no hints, to see when it would be withdrawn.
type Vigil struct {
	PerSecond, Segments int
	Holdout             float64
	MissingIsZero       bool
	Length, LookEvery   time.Duration
	// Crowd is how many cells share the estimator's memory, if more than its own.
	Crowd int
	// Outcome gives a request's outcome, and how many seconds late it comes.
	Outcome func(r *rand.Rand, now time.Duration, treated bool) (outcome, delay float64)
	// Saw, if set, is shown every record as it arrives.
	Saw func(now time.Duration, r *uplift.Record)
}

// Run returns when the 95% interval first fell below zero, and when harm was first proven. Zero is never.
func (v Vigil) Run(seed uint64) (interval, proven time.Duration) {
	random, e, due := rand.New(rand.NewPCG(seed, 2)), uplift.New(v.MissingIsZero), map[int64][]uplift.Record{}
	e.ShareMemory(v.Crowd, false)
	observe := func(now time.Duration, r *uplift.Record) {
		if e.Observe(now, r); v.Saw != nil {
			v.Saw(now, r)
		}
	}
	for now := time.Second; now <= v.Length; now += time.Second {
		second := int64(now / time.Second)
		for i := range v.PerSecond {
			a := token.Assignment{Issued: second, Segment: strconv.Itoa(i % v.Segments), Plan: "p", Probability: 1 - v.Holdout, SampleRate: 1}
			a.Treated = random.Float64() < a.Probability
			a.Delivered = a.Treated
			observe(now, &uplift.Record{Assignment: a, First: true})
			if y, delay := v.Outcome(random, now, a.Treated); y != 0 || !v.MissingIsZero {
				at := second + int64(delay)
				due[at] = append(due[at], uplift.Record{Assignment: a, HasOutcome: true, Outcome: y})
			}
		}
		for _, r := range due[second] {
			observe(now, &r)
		}
		if delete(due, second); now%v.LookEvery != 0 {
			continue
		}
		for _, got := range e.Estimates().Estimates {
			if interval == 0 && got.High < 0 && got.Bias != ebbv1.Bias_BIAS_UNEVEN {
				interval = now
			}
			if !uplift.TooEarly(got) && (got.HarmsAnyway || uplift.Harms(got) && got.Bias != ebbv1.Bias_BIAS_UNEVEN) {
				return interval, now
			}
		}
	}
	return interval, 0
}
