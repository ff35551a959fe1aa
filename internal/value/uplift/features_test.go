package uplift_test

import (
	"cmp"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/feature"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

func TestFeaturesDeliverMoreThanSegmentsAndNeverClearlyLess(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	type audience = upliftest.Audience
	byCountry := func(r *rand.Rand, _ []float64, v *upliftest.Visitor) {
		country := r.IntN(6)
		v.Features, v.Gain = []feature.Feature{feature.Category("country", strconv.Itoa(country))}, v.Gain*float64(country%3)
	}
	for name, c := range map[string]struct {
		shape func(*rand.Rand, []float64, *upliftest.Visitor)
		audience
		least float64
	}{
		"numbers":                     {upliftest.TwoSided, audience{Capacity: 0.3, Seconds: 60}, 1.4},
		"a category":                  {byCountry, audience{Capacity: 0.3, Seconds: 60}, 1.4},
		"late batches":                {upliftest.TwoSided, audience{Capacity: 0.3, Seconds: 90, Delay: 10, Batch: 10}, 1.2},
		"nothing to learn":            {upliftest.NoneMatter, audience{Capacity: 0.3, Seconds: 60}, 0.95},
		"room for all":                {upliftest.FiveMatter, audience{Capacity: 1, Seconds: 40}, 0.97},
		"a new version's first 4 s":   {upliftest.TwoSided, audience{Capacity: 0.3, Seconds: 44, Turn: 40, NextVersion: "2"}, 1.4},
		"the opposite, unannounced":   {upliftest.TwoSided, audience{Capacity: 0.3, PerSecond: 100, Seconds: 2400, Turn: 1800, Reversed: true}, 1},
		"a version with the opposite": {upliftest.TwoSided, audience{Capacity: 0.3, Seconds: 140, Turn: 40, NextVersion: "2", Reversed: true}, 1},
	} {
		c.Visitors, c.Outcome, c.PerSecond = upliftest.Visitors(1.5, c.shape), upliftest.Clicks(0), cmp.Or(c.PerSecond, 1000)
		if with, without := c.Run(1, true), c.Run(1, false); with < c.least*without {
			t.Errorf("%s: features deliver %.2f times what a random choice does, and segments %.2f", name, with, without)
		}
	}
}

// binned feeds an estimator requests whose one feature is in bin 1 or 2.
type binned struct {
	*uplift.Estimator
	random   *rand.Rand
	second   int64
	features token.Features
	noise    float64
}

func newBinned() *binned {
	return &binned{uplift.New(false), rand.New(rand.NewPCG(1, 1)), 100, token.Features{Layout: 7, Cuts: 1}, 1}
}

// run has the plan add 2 in one bin, and nothing in the other.
func (b *binned) run(seconds int, helped uint64) {
	for range seconds {
		b.second++
		for range 200 {
			b.features.Bins = 1 + b.random.Uint64N(2)
			r := uplift.Record{First: true, HasOutcome: true, Outcome: b.noise * b.random.NormFloat64()}
			r.Assignment = token.Assignment{Issued: b.second, Plan: "p", Probability: 0.5, SampleRate: 1, Features: b.features}
			r.Treated = b.random.IntN(2) == 0
			if r.Delivered = r.Treated; r.Treated && b.features.Bins == helped {
				r.Outcome += 2
			}
			b.Observe(time.Duration(b.second)*time.Second, &r)
		}
	}
}

// lead is how far bin 1's weight is above bin 2's. The truth is 2 or -2.
func (b *binned) lead() float64 {
	for _, w := range b.Estimates().Models[0].Weights {
		if w.Plan == "p" {
			return float64(w.Scale) * (float64(int8(w.Bins[1])) - float64(int8(w.Bins[2])))
		}
	}
	return 0
}

func TestRedrawnBinsAreLearnedAfresh(t *testing.T) {
	b := newBinned()
	if b.run(60, 1); math.Abs(b.lead()-2) > 0.2 {
		t.Fatalf("the lead is %v", b.lead())
	}
	b.features.Cuts++
	b.run(3, 2)
	b.features.Cuts-- // Some clients still have the old bins.
	b.run(5, 1)
	b.features.Cuts++
	if b.run(5, 2); math.Abs(b.lead()+2) > 0.4 || b.Estimates().Models[0].Cuts != b.features.Cuts {
		t.Errorf("the lead is %v, in %v", b.lead(), b.Estimates().Models)
	}
}

func TestAPatternThatTurnsIsDroppedLongBeforeItIsOutnumbered(t *testing.T) {
	b := newBinned()
	b.run(1200, 1)
	if b.run(60, 2); b.lead() > 0 {
		t.Errorf("the lead is still %v", b.lead())
	}
}

func TestFeaturesAreLearnedAgainSoonAfterWildOutcomes(t *testing.T) {
	b := newBinned()
	b.run(60, 1)
	b.noise = 1e4
	b.run(120, 1)
	b.noise = 1
	if b.run(90, 1); math.Abs(b.lead()-2) > 0.3 {
		t.Errorf("the lead is %v", b.lead())
	}
}

func TestWhatFeaturesTaughtIsSavedAndCloned(t *testing.T) {
	b, restored := newBinned(), newBinned()
	b.run(10, 1)
	saved, err := b.MarshalBinary()
	if err != nil {
		t.Fatal(err)
	}
	clone, want := b.Clone(), b.Estimates()
	b.run(10, 2)
	if err := restored.UnmarshalBinary(saved); err != nil || !proto.Equal(restored.Estimates(), want) || !proto.Equal(clone.Estimates(), want) {
		t.Errorf("want %v; the clone gives %v, and the saved one %v, %v", want, clone.Estimates(), restored.Estimates(), err)
	}
}

func BenchmarkFeatures(b *testing.B) {
	e, random, now := uplift.New(false), rand.New(rand.NewPCG(1, 1)), time.Duration(0)
	observe := func(layout uint32) func(*testing.B) {
		return func(b *testing.B) {
			for b.Loop() {
				r := uplift.Record{First: true, HasOutcome: true, Outcome: random.Float64()}
				r.Assignment = token.Assignment{Plan: upliftest.Plans[random.IntN(3)], Probability: 0.3, SampleRate: 1, Treated: random.IntN(10) < 3}
				r.Delivered, r.Features = r.Treated, token.Features{Layout: layout, Bins: random.Uint64()&0x7777777777777777 + 0x1111111111111111}
				now += 5 * time.Microsecond
				e.Observe(now, &r)
			}
		}
	}
	b.Run("observe-none", observe(0))
	b.Run("observe-16", observe(1))
	b.Run("fit-3-plans", func(b *testing.B) {
		for b.Loop() {
			e.Clone().Estimates()
		}
	})
	b.Run("save-3-plans", func(b *testing.B) {
		for b.Loop() {
			saved, _ := e.MarshalBinary()
			b.ReportMetric(float64(len(saved)), "bytes")
		}
	})
}
