package uplift_test

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func only(s upliftest.Segment) func(time.Duration) []upliftest.Segment {
	return func(time.Duration) []upliftest.Segment { return []upliftest.Segment{s} }
}

func unwatched(time.Duration, *upliftest.Request) {}

func find(t *testing.T, e *uplift.Estimator, segment, plan string) *ebbv1.Estimate {
	t.Helper()
	for _, estimate := range e.Estimates().Estimates {
		if estimate.Segment == segment && estimate.Plan == plan {
			return estimate
		}
	}
	t.Fatalf("no estimate for %s and %s", segment, plan)
	return nil
}

// frozen learns, but leaves the choice of plans to the hints.
type frozen struct{ *uplift.Estimator }

func (frozen) Estimates() *ebbv1.Estimates { return &ebbv1.Estimates{} }

func TestDriftIsActedOnWithinAMinuteOfItsEnd(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	var fans, harmed, lurkers, helped float64
	for seed := range uint64(4) {
		upliftest.NewWorld(seed).Run(uplift.New(false), 120*time.Second, upliftest.Drift, func(now time.Duration, r *upliftest.Request) {
			switch {
			case now < 90*time.Second:
			case r.Segment == "fans":
				if fans++; r.Treated && r.Plan != "heavy" {
					harmed++
				}
			case r.Segment == "lurkers":
				if lurkers++; r.Treated && r.Plan != "deep" {
					helped++
				}
			}
		})
	}
	if harmed/fans > 0.05 || helped/lurkers < 0.6 {
		t.Errorf("%.3f of fans still get a harmful plan, and %.3f of lurkers a valuable one", harmed/fans, helped/lurkers)
	}
}

func TestRightHintsAreNotMadeWorse(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, noise := range []float64{3.5, 100} {
		if got := shareOfHintsAlone(noise, 2*time.Minute, 7); got < 0.9 {
			t.Errorf("noise %v: the surplus with estimates is %.3f of that on the hints alone", noise, got)
		}
	}
}

// shareOfHintsAlone divides the surplus with estimates by that without, when the hints are right.
func shareOfHintsAlone(noise float64, length time.Duration, seeds ...uint64) float64 {
	steady := func(time.Duration) []upliftest.Segment { return upliftest.Drift(0) }
	var surplus [2]float64
	for _, seed := range seeds {
		for i, e := range []upliftest.Estimator{frozen{uplift.New(false)}, uplift.New(false)} {
			w := upliftest.NewWorld(seed)
			w.Noise = noise
			w.Run(e, length, steady, func(_ time.Duration, r *upliftest.Request) { surplus[i] += r.Surplus })
		}
	}
	return surplus[1] / surplus[0]
}

func TestLearningCostsLittleWhenHintsAreRight(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	// With noise 50 times the effects there is nothing to learn yet, and looking is all cost.
	for noise, least := range map[float64]float64{3.5: 0.98, 100: 0.9} {
		if got := shareOfHintsAlone(noise, time.Minute, 7, 8, 9); got < least {
			t.Errorf("noise %v: the surplus with estimates is %.3f of that on the hints alone", noise, got)
		}
	}
}

func TestNeitherConfoundingNorLostCapacityReadsAsLostValue(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	// No hints, so all that is known comes from exploration.
	segment := upliftest.Segment{Name: "s", PerSecond: 3000, Base: 10, Uplift: [3]float64{2, 0, -2}}
	for _, missingIsZero := range []bool{false, true} {
		w := upliftest.NewWorld(3)
		w.SizeEffect, w.Delivery, w.Explore, w.Missing = 1, 0.5, 0.5, 0.25
		e := uplift.New(missingIsZero)
		w.Run(frozen{e}, 100*time.Second, only(segment), unwatched)
		for i, plan := range upliftest.Plans {
			want := segment.Uplift[i]
			if missingIsZero {
				want *= 1 - w.Missing
			}
			if got := find(t, e, "s", plan); math.Abs(got.Uplift-want) > 0.6 || got.High-got.Low > 1.5 {
				t.Errorf("missing is zero %v: %s is worth %v, and the estimate is %v", missingIsZero, plan, want, got)
			}
		}
	}
}

func TestOutcomesSettleWhetherHintsDifferByNoiseOrBySignal(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	segment := upliftest.Segment{Name: "s", PerSecond: 3000, Base: 2, Hinted: [3]float64{2, 3, 4}, Uplift: [3]float64{2, 3, 4}}
	for _, exact := range []bool{false, true} {
		w, e := upliftest.NewWorld(5), uplift.New(false)
		w.ExactHints = exact
		w.Run(e, time.Minute, only(segment), unwatched)
		if got := find(t, e, "s", "deep"); exact != (got.A > got.C) || math.Abs(got.A-got.C) < 0.4 {
			t.Errorf("exact hints %v: %v", exact, got)
		}
	}
}

func TestAWithdrawnPlanComesBack(t *testing.T) {
	t.Parallel()
	segments := func(now time.Duration) []upliftest.Segment {
		s := upliftest.Segment{Name: "s", PerSecond: 500, Base: 5, Hinted: [3]float64{3, 0, 0}, Uplift: [3]float64{3, 0, 0}}
		if now >= time.Minute && now < 3*time.Minute {
			s.Uplift[0] = -3
		}
		return []upliftest.Segment{s}
	}
	var chosen [5]float64
	upliftest.NewWorld(1).Run(uplift.New(false), 5*time.Minute, segments, func(now time.Duration, r *upliftest.Request) {
		if r.Chosen == "heavy" {
			chosen[now/time.Minute] += 1.0 / 500 / 60
		}
	})
	if chosen[0] < 0.7 || chosen[2] > 0.05 || chosen[4] < 0.7 {
		t.Errorf("share chosen by minute: %.2f", chosen)
	}
}

func TestSavedAndClonedEstimatorsCarryOnAlike(t *testing.T) {
	t.Parallel()
	e := uplift.New(true)
	upliftest.NewWorld(1).Run(e, 20*time.Second, upliftest.Drift, unwatched)
	saved, err := e.MarshalBinary()
	loaded := uplift.New(false)
	if err != nil || loaded.UnmarshalBinary(saved) != nil || loaded.UnmarshalBinary(saved[:len(saved)/2]) == nil {
		t.Fatalf("saving gave %v, or loading misjudged its input", err)
	}
	all := []*uplift.Estimator{e, loaded, e.Clone()}
	for _, e := range all {
		upliftest.NewWorld(2).Run(e, 30*time.Second, upliftest.Drift, unwatched)
	}
	for _, other := range all[1:] {
		if !proto.Equal(e.Estimates(), other.Estimates()) || len(e.Estimates().Estimates) != 9 {
			t.Errorf("got %v, want %v", other.Estimates(), e.Estimates())
		}
	}
}

func TestStateStaysSmallAndOldVersionsAreForgotten(t *testing.T) {
	t.Parallel()
	e, w := uplift.New(false), upliftest.NewWorld(1)
	segment := upliftest.Drift(0)[1]
	for now := time.Duration(0); now < 10*24*time.Hour; now += 20 * time.Second {
		r := w.Request(&segment)
		if r.Version = "new"; now < 24*time.Hour {
			r.Version = "old"
		}
		e.Observe(now, &r.Record)
	}
	if saved, _ := e.MarshalBinary(); len(saved) > 96<<10 {
		t.Errorf("three cells take %d bytes", len(saved))
	}
	estimates := e.Estimates().Estimates
	if len(estimates) != 3 || estimates[0].Version != "new" {
		t.Errorf("estimates after nine days on the new version: %v", estimates)
	}
}

func TestDegenerateDataLeavesThePrior(t *testing.T) {
	t.Parallel()
	for name, r := range map[string]uplift.Record{
		"no variation":  {Assignment: token.Assignment{Probability: 0.5, Hint: 2}, HasOutcome: true},
		"not delivered": {Assignment: token.Assignment{Probability: 0.5, Hint: 2}, HasOutcome: true, Outcome: 1e15},
	} {
		e := uplift.New(false)
		r.Segment, r.Plan, r.SampleRate = "s", "p", 1
		for i := range 1000 {
			r.Treated, r.Outcome = i%2 == 0, -r.Outcome
			e.Observe(time.Duration(i)*time.Second, &r)
		}
		if got := find(t, e, "s", "p"); math.Abs(got.A-0.5) > 1e-9 || math.Abs(got.C-0.5) > 1e-9 || math.Abs(got.B) > 1e-9 {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func BenchmarkObserve(b *testing.B) {
	w, e, segments := upliftest.NewWorld(1), uplift.New(false), upliftest.Drift(0)
	records := make([]uplift.Record, 4096)
	for i := range records {
		records[i] = w.Request(&segments[i%3]).Record
	}
	for i := 0; b.Loop(); i++ {
		e.Observe(time.Duration(i)*time.Microsecond, &records[i%len(records)])
	}
}
