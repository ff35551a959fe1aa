package uplift_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	"github.com/lanternfeed/ebb/internal/value/uplift/upliftest"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// trial gives n requests of one cell to record. outcome says what each yields, and whether that is posted.
func trial(n int, a token.Assignment, random *rand.Rand, outcome func(treated float64) (float64, bool), record func(*uplift.Record)) {
	for range n {
		a.ID.Seq, a.User, a.SampleRate = random.Uint64(), random.Uint64(), 1
		r, treated := uplift.Record{Assignment: a, First: true}, 0.0
		if r.Sticky = random.IntN(10) == 0; r.Sticky {
			r.Plan = ""
		} else if r.Treated = random.Float64() < a.Probability; r.Treated {
			r.Delivered, treated = true, 1
		}
		record(&r)
		if r.Outcome, r.HasOutcome = outcome(treated); r.HasOutcome {
			r.First = false
			record(&r)
		}
	}
}

func TestEstimatesThatMissingOutcomesCanBiasAreWithheld(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	clicks := func(base, gain float64) func(float64) (float64, bool) {
		return func(treated float64) (float64, bool) { return 1, random.Float64() < base+gain*treated }
	}
	for name, c := range map[string]struct {
		outcome func(treated float64) (float64, bool)
		want    ebbv1.Bias
	}{
		"only clicks":               {clicks(0.2, 0.15), ebbv1.Bias_BIAS_UNEVEN},
		"only clicks, a small gain": {clicks(0.2, 0.002), ebbv1.Bias_BIAS_EVENTS_ONLY},
		"nearly all click":          {clicks(0.9, 0.001), ebbv1.Bias_BIAS_EVENTS_ONLY},
		"only purchases": {func(treated float64) (float64, bool) {
			return random.ExpFloat64() + treated, random.IntN(4) == 0
		}, ebbv1.Bias_BIAS_EVENTS_ONLY},
		"the plan drives users away": {func(treated float64) (float64, bool) {
			y := random.NormFloat64() - treated
			return y, y > -1
		}, ebbv1.Bias_BIAS_UNEVEN},
		"lost at random": {func(treated float64) (float64, bool) {
			return random.NormFloat64() + treated, random.IntN(2) == 0
		}, ebbv1.Bias_BIAS_NONE},
		"positive, a tenth lost": {func(treated float64) (float64, bool) {
			return random.ExpFloat64() + treated, random.IntN(10) > 0
		}, ebbv1.Bias_BIAS_NONE},
	} {
		for _, missing := range []string{"unstated", "unknown", "zero"} {
			tally, e := uplift.NewTally(missing == "zero"), uplift.New(missing == "zero")
			tally.MissingAtRandom = missing == "unknown"
			trial(20_000, token.Assignment{Segment: "s", Plan: "p", Probability: 0.85}, random, c.outcome, func(r *uplift.Record) {
				e.Observe(time.Second, r)
				_ = tally.Add(r)
			})
			want := c.want
			if missing == "zero" || missing == "unknown" && want == ebbv1.Bias_BIAS_EVENTS_ONLY {
				want = ebbv1.Bias_BIAS_NONE
			}
			plan, sticky, cause := tally.Plans()[0], tally.Sticky()[0], uplift.Cause(want)
			// Clicks alone, with the silences left out, are all equal and show nothing.
			none := cause != "" || missing == "unknown" && strings.Contains(name, "click")
			if plan.Withheld != cause || sticky.Withheld != cause || (plan.Uplift == nil) != none || (sticky.Difference == nil) != none {
				t.Errorf("%s, missing %s: %+v and %+v, want %v", name, missing, plan, sticky, want)
			}
			if got := uplift.BiasOf(find(t, e, "s", "p"), tally.MissingAtRandom); got != want {
				t.Errorf("%s, missing %s: the running estimate has %v, want %v", name, missing, got, want)
			}
		}
	}
}

func TestNoOutcomesAreNotAnUpliftOfZero(t *testing.T) {
	t.Parallel()
	tally := uplift.NewTally(true)
	trial(1000, token.Assignment{Plan: "p", Probability: 0.5}, rand.New(rand.NewPCG(1, 1)),
		func(float64) (float64, bool) { return 0, false }, func(r *uplift.Record) { _ = tally.Add(r) })
	if plan := tally.Plans()[0]; plan.Uplift != nil || plan.Withheld == "" {
		t.Errorf("%+v", plan)
	}
}

func TestHarmIsSeenHoweverManyCellsCameBefore(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	random, e, now := rand.New(rand.NewPCG(1, 1)), uplift.New(false), time.Second
	run := func(n int, a token.Assignment, gain float64) {
		a.Probability, a.Hint = 0.5, 1
		trial(n, a, random, func(treated float64) (float64, bool) { return random.NormFloat64() + gain*treated, true },
			func(r *uplift.Record) { e.Observe(now, r) })
	}
	harmful := func(when, segment, plan string) {
		t.Helper()
		if got := find(t, e, segment, plan); got.High >= 0 {
			t.Errorf("%s: %v", when, got)
		}
	}
	run(500, token.Assignment{Segment: "quiet", Plan: "unchanged"}, -1)
	for version := range 5 {
		now += time.Minute
		for cell := range 16 * 120 {
			run(5, token.Assignment{Segment: fmt.Sprint(cell / 16), Plan: fmt.Sprint(cell % 16), Version: fmt.Sprint(version)}, 0)
		}
	}
	run(500, token.Assignment{Segment: "0", Plan: "new"}, -1)
	harmful("after many versions", "0", "new")
	harmful("a version that is still in use", "quiet", "unchanged")

	for segment := range 2 * uplift.MaxCells {
		now += time.Second
		run(2, token.Assignment{Segment: fmt.Sprint("gone", segment), Plan: "new"}, 0)
	}
	run(500, token.Assignment{Segment: "last", Plan: "new"}, -1)
	harmful("after many segments", "last", "new")

	for segment := range 500 {
		run(1, token.Assignment{Segment: fmt.Sprint("rare", segment), Unlisted: true, Plan: "new"}, -1)
	}
	harmful("in segments that share their terms", "", "new")
	if n := len(e.Estimates().Estimates); n > uplift.MaxCells {
		t.Errorf("%d cells are kept", n)
	}
}

func TestARetiredVersionCostsNoEstimateUntilItReturns(t *testing.T) {
	t.Parallel()
	random, e := rand.New(rand.NewPCG(1, 1)), uplift.New(false)
	for hour, c := range []struct {
		version       string
		records, want int
	}{{"v1", 500, 500}, {"v2", 300, 300}, {"v1", 5, 505}} {
		trial(c.records, token.Assignment{Plan: "p", Version: c.version, Probability: 0.5}, random,
			func(float64) (float64, bool) { return random.NormFloat64(), true },
			func(r *uplift.Record) { e.Observe(time.Duration(hour)*time.Hour, r) })
		got := e.Estimates().Estimates
		if len(got) != 1 || got[0].Version != c.version || int(got[0].Treated+got[0].Untreated) < c.want*3/4 {
			t.Errorf("in hour %d: %v", hour, got)
		}
	}
}

func TestAReportHoldsManySegmentsAndPlans(t *testing.T) {
	t.Parallel()
	tally := uplift.NewTally(false)
	const segments, plans = 1280, 16
	for cell := range segments * plans {
		a := token.Assignment{Segment: fmt.Sprint(cell / plans), Plan: fmt.Sprint(cell % plans), SampleRate: 1}
		if err := tally.Add(&uplift.Record{Assignment: a, First: true}); err != nil {
			t.Fatal(err)
		}
	}
	if n := len(tally.Plans()); n != segments*plans || tally.Merged() {
		t.Errorf("%d rows", n)
	}
}

func TestAHugeHintSpoilsNoEstimate(t *testing.T) {
	t.Parallel()
	segment := upliftest.Segment{Name: "s", Base: 6, Hinted: [3]float64{2, 0, 0}, Uplift: [3]float64{2, 0, 0}}
	for _, at := range []int{0, 5, 10_000} {
		for _, treated := range []bool{false, true} {
			w, e, tally := upliftest.NewWorld(1), uplift.New(false), uplift.NewTally(false)
			for i := range 20_000 {
				r := w.Request(&segment)
				if i == at {
					r.Plan, r.Probability, r.Hint, r.Level = "heavy", 0.95, 1e12, 1e12
					r.Treated, r.Delivered, r.HasOutcome, r.Outcome = treated, treated, true, 6
				}
				e.Observe(time.Duration(i)*time.Millisecond, &r.Record)
				_ = tally.Add(&r.Record)
			}
			if got := find(t, e, "s", "heavy"); got.A+got.C < 0.5 || math.Abs(got.Uplift-2) > 1 {
				t.Errorf("as request %d, treated %v: %v", at, treated, got)
			}
			if got := tally.Plans()[2].Uplift; math.Abs(got.Estimate-2) > 1 || got.High-got.Low > 2 {
				t.Errorf("as request %d, treated %v: %+v", at, treated, got)
			}
		}
	}
}
