package uplift_test

import (
	"math"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
)

const runs = 200

type coverage struct{ covered, tried float64 }

func (c *coverage) add(i *uplift.Interval, truth float64) {
	if c.tried++; i != nil && i.Low <= truth && truth <= i.High {
		c.covered++
	}
}

func (c *coverage) require(t *testing.T, what string) {
	t.Helper()
	share := c.covered / c.tried
	t.Logf("%s: %.1f%% of %v intervals cover the truth", what, 100*share, c.tried)
	if !(share >= 0.92 && share <= 0.98) {
		t.Errorf("%s: coverage is outside 92%% to 98%%", what)
	}
}

// tally runs requests from hot users, with a fifth of the outcomes missing and half of the untreated
// left unsampled. It returns each plan's true gain per enhanced reply.
func tally(t *testing.T, seed uint64, s *upliftest.Segment, missingIsZero bool) (*uplift.Tally, map[string]float64) {
	w := upliftest.NewWorld(seed)
	w.Users, w.Sticky, w.Missing, w.SizeEffect, w.Holdout = 100_000, 0.1, 0.2, 0.5, 0.1
	tally, gain, replies := uplift.NewTally(missingIsZero), map[string]float64{}, map[string]float64{}
	for range 8000 {
		r := w.Request(s)
		if r.Delivered {
			gain[r.Plan] += r.Gain
			replies[r.Plan]++
		}
		if r.Chosen == "" && !r.Treated {
			if r.SampleRate = 0.5; w.Rand.Float64() >= r.SampleRate {
				continue
			}
		}
		// The ledger gives a notice and its outcome as two records.
		records := []uplift.Record{{Assignment: r.Assignment, First: true}, r.Record}
		records[1].First = false
		for i := range records {
			if err := tally.Add(&records[i]); err != nil {
				t.Fatal(err)
			}
		}
	}
	for plan := range gain {
		if gain[plan] /= replies[plan]; missingIsZero {
			gain[plan] *= 1 - w.Missing
		}
	}
	return tally, gain
}

func TestIntervalsCoverTheTruth95TimesIn100(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	hinted := [3]float64{1.6, 2.2, 3.6}
	for name, c := range map[string]struct {
		uplift        [3]float64
		missingIsZero bool
	}{
		"known uplift, missing unknown": {[3]float64{3, -2, 5}, false},
		"known uplift, missing zero":    {[3]float64{3, -2, 5}, true},
		"no uplift, missing unknown":    {},
		"no uplift, missing zero":       {missingIsZero: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			segment := upliftest.Segment{Name: "s", Base: 6, Hinted: hinted, Uplift: c.uplift}
			var plans, sticky coverage
			var bias, width float64
			for seed := range uint64(runs) {
				tally, truth := tally(t, seed, &segment, c.missingIsZero)
				for _, p := range tally.Plans() {
					if plans.add(p.Uplift, truth[p.Plan]); p.Uplift == nil {
						continue // Withheld by a false alarm, which counts as a miss.
					}
					bias += (p.Uplift.Estimate - truth[p.Plan]) / (3 * runs)
					width += (p.Uplift.High - p.Uplift.Low) / (3 * runs)
				}
				sticky.add(tally.Sticky()[0].Difference, 0)
			}
			plans.require(t, "plans")
			if math.Abs(bias) > 0.1 || width > 4 {
				t.Errorf("mean error %.3f, mean width %.2f", bias, width)
			}
			if c.uplift == [3]float64{} {
				sticky.require(t, "sticky holdout")
			}
		})
	}
}

func TestTooLittleDataGivesNoInterval(t *testing.T) {
	t.Parallel()
	w, tally, segment := upliftest.NewWorld(1), uplift.NewTally(false), upliftest.Drift(0)[0]
	for range 30 {
		if err := tally.Add(new(w.Request(&segment).Record)); err != nil {
			t.Fatal(err)
		}
	}
	plans := tally.Plans()
	if len(plans) == 0 || plans[0].Uplift != nil || uplift.Total(plans) != (uplift.Interval{}) {
		t.Errorf("after 30 requests: %+v", plans)
	}
}
