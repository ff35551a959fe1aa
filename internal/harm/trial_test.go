package harm_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/harm"
	"github.com/lanternfeed/ebb/internal/harm/harmtest"
)

// firstSeed is past those that the trial was tuned on.
const firstSeed = 1 << 40

// over runs a world on n seeds, and returns what of says of each, sorted.
func over(n uint64, world func(seed uint64) harmtest.World, of func(*harmtest.Result) float64) (all []float64) {
	for seed := range n {
		all = append(all, of(world(firstSeed+seed).Run(firstSeed+seed)))
	}
	slices.Sort(all)
	return all
}

func always(w harmtest.World) func(uint64) harmtest.World {
	return func(uint64) harmtest.World { return w }
}

func mean(xs []float64) (m float64) {
	for _, x := range xs {
		m += x / float64(len(xs))
	}
	return m
}

func TestHarmlessWorkIsKept(t *testing.T) {
	slowtest.Sweep(t)
	stepped := harmtest.Quiet(120)
	stepped.Load = func(s float64) float64 { return 0.1 + 0.9*min(math.Floor(s/40), 1) }
	for _, c := range []struct {
		name  string
		world func(uint64) harmtest.World
		least float64
	}{
		{"quiet", always(harmtest.Quiet(120)), 0.96},
		{"150 requests/s", always(harmtest.Quiet(120).At(150)), 0.93},
		{"20 requests/s", always(harmtest.Quiet(120).At(20)), 0.9},
		{"a tenfold step in load", always(stepped), 0.8},
		{"busy VM", func(s uint64) harmtest.World { return harmtest.Busy(120, s) }, 0.8},
		{"starved VM", func(s uint64) harmtest.World { return harmtest.Starved(120, s) }, 0.8},
	} {
		var verdicts int
		kept := over(40, c.world, func(r *harmtest.Result) float64 {
			verdicts += len(r.Verdicts)
			return r.Kept(30, 120)
		})
		t.Logf("%s: kept %.3f (least %.2f), %d verdicts in 80 minutes", c.name, mean(kept), kept[0], verdicts)
		if mean(kept) < c.least {
			t.Errorf("%s: %.3f of the work ran, want %g", c.name, mean(kept), c.least)
		}
	}
}

func timesToAVerdict(w harmtest.World) []float64 {
	return over(21, always(w), func(r *harmtest.Result) float64 {
		if i := slices.IndexFunc(r.Verdicts, func(at float64) bool { return at >= w.Harm.From }); i >= 0 {
			return r.Verdicts[i] - w.Harm.From
		}
		return math.Inf(1)
	})
}

func TestAQueueWithRoomForMostOfTheWorkIsCut(t *testing.T) {
	slowtest.Sweep(t)
	took := timesToAVerdict(harmtest.Quiet(60).With(harmtest.Harm{From: 20, StoreBusy: 0.5, Store: 0.7}))
	if took[10] > 12 { // As for a queue that drains slowly.
		t.Fatalf("the runs were cut after %v s", took)
	}
	knownbug.Shows(t, took[10] > 8, fmt.Sprintf("the median run was cut after %.1f s, want 8", took[10]))
}

func TestHarmIsCut(t *testing.T) {
	slowtest.Sweep(t)
	const from, seconds = 20, 60
	cell, fleet := harmtest.Quiet(seconds), harmtest.World{Seconds: 35, Rate: 18000, Fleet: true}
	withOther := cell
	withOther.Other = 200
	for _, c := range []struct {
		name    string
		world   harmtest.World
		harm    harmtest.Harm
		seconds float64
	}{
		{"15%", cell, harmtest.Harm{All: 0.15}, 15},
		{"three times", cell, harmtest.Harm{All: 2}, 4},
		{"another service", withOther, harmtest.Harm{Other: 0.5}, 6},
		{"2% of requests fail", cell, harmtest.Harm{Fails: 0.02}, 6},
		{"a queue that drains slowly", cell, harmtest.Harm{StoreBusy: 0.85, Store: 0.7}, 12},
		{"15% in a fleet", fleet, harmtest.Harm{All: 0.15}, 6},
		{"the slowest 5% in a fleet", fleet, harmtest.Harm{Tail: 0.3}, 9},
		{"50% at 75 requests/s", cell.At(75), harmtest.Harm{All: 0.5}, 20},
		{"three times at 20 requests/s", cell.At(20), harmtest.Harm{All: 2}, 15},
	} {
		c.harm.From = from
		took := timesToAVerdict(c.world.With(c.harm))
		t.Logf("%s: cut after %.1f s, and in nine runs of ten after %.1f s", c.name, took[10], took[18])
		if took[10] > c.seconds {
			t.Errorf("%s: the median run was cut after %.1f s, want %g", c.name, took[10], c.seconds)
		}
	}
}

func TestWorkThatDrawsStolenTimeBreaksFewWindows(t *testing.T) {
	slowtest.Sweep(t)
	for lagS, most := range map[float64]float64{0: 5, 5: 15} {
		broken := over(41, func(s uint64) harmtest.World { return harmtest.DrawsSteal(75, s, lagS) }, func(r *harmtest.Result) float64 { return float64(r.Broken) })
		t.Logf("a lag of %g s: %g broken windows, and in nine runs of ten %g", lagS, broken[20], broken[36])
		if broken[20] > most {
			t.Errorf("with a lag of %g s the median run broke %g windows, want at most %g", lagS, broken[20], most)
		}
	}
}

func TestOnlyThePlansThatHarmStayCut(t *testing.T) {
	slowtest.Sweep(t)
	const runs = 12
	for innocent, plans := range map[int][]string{2: {"heavy"}, 0: {"deep", "deep_heavy"}} {
		var soon, later float64
		harmful := over(runs, always(harmtest.Quiet(200).With(harmtest.Harm{From: 20, All: 0.5, Plans: plans})), func(r *harmtest.Result) float64 {
			soon, later = soon+mean(r.Work[innocent][50:80])/runs, later+mean(r.Work[innocent][150:])/runs
			return mean(r.Harmful[150:])
		})
		t.Logf("%v: they kept %.2f of their work, and an innocent plan %.2f after half a minute and %.2f after two", plans, mean(harmful), soon, later)
		if mean(harmful) > 0.3 || later < 0.6 {
			t.Errorf("%v harm: they kept %.2f of their work, and an innocent plan %.2f", plans, mean(harmful), later)
		}
	}
}

func TestAQueueNeverStaysFull(t *testing.T) {
	w := harmtest.Quiet(120).With(harmtest.Harm{From: 20, StoreBusy: 0.85, Store: 0.7})
	if broken := over(slowtest.Seeds(40), always(w), func(r *harmtest.Result) float64 { return float64(r.Broken) }); slices.Max(broken) > 50 {
		t.Errorf("the runs broke %v of 100 windows", broken)
	}
}

func TestARareEndpointsOwnTroubleCostsLittle(t *testing.T) {
	trial, dice, lost := harm.New(harm.Config{Seed: 1, Breaker: true}), rand.New(rand.NewPCG(1, 2)), 0.0
	const from, until = 30 * harmtest.PerSecond, 50 * harmtest.PerSecond
	for slice := range int64(until) {
		r := harm.Reading{Slice: slice, Plans: []harm.Use{{Plan: "deep", Wanted: 1, Allowed: 1}}, Endpoints: []harm.Endpoint{
			{Name: "feed", Times: harm.Times{{Seconds: 0.02 * math.Exp(0.05*dice.NormFloat64()), Count: 240}}, Sizes: 240},
			{Name: "reports", Times: harm.Times{{Seconds: 0.03 * math.Exp(0.3*dice.NormFloat64()), Count: 1}}, Sizes: 1},
		}}
		if schedule := trial.Schedule(); slice >= from {
			r.Endpoints[1].Times[0].Seconds *= 20
			lost += (1 - schedule.Dose(slice, "deep")) / (until - from)
		}
		trial.Observe(r, slice+3)
	}
	if lost > 0.15 {
		t.Errorf("%.2f of the work was lost", lost)
	}
}

func TestAPlanReturnsAfterItsHarmHasPassed(t *testing.T) {
	r := harmtest.Quiet(300).At(600).With(harmtest.Harm{From: 20, Until: 40, All: 1}).Run(firstSeed)
	if during, after := r.Kept(30, 40), r.Kept(240, 300); during > 0.3 || after < 0.85 {
		t.Errorf("%.2f of the work ran during the harm, and %.2f at the end", during, after)
	}
}

func TestAStartTakesAFewSeconds(t *testing.T) {
	took := over(9, always(harmtest.Quiet(20)), func(r *harmtest.Result) float64 {
		if first := r.Kept(0, 3); first > 0.25 {
			t.Errorf("%.2f of the work ran in the first 3 s", first)
		}
		for s := range 18 {
			if r.Kept(s, s+2) >= 0.9 {
				return float64(s + 1)
			}
		}
		return math.Inf(1)
	})
	if took[4] > 14 { // As with the guards that the trial replaced.
		t.Fatalf("starts took %v s", took)
	}
	knownbug.Shows(t, took[4] > 8, fmt.Sprintf("starts took %v s", took))
}

// convicted returns the levels of a trial that has cut its plans.
func convicted(t *testing.T) (levels []harm.Cut) {
	w := harmtest.Quiet(30).With(harmtest.Harm{From: 15, All: 2})
	w.Saw = func(trial *harm.Trial, _ harm.Reading) { levels = trial.Levels() }
	if w.Run(firstSeed); levels[1].Strikes == 0 {
		t.Fatalf("the levels are %+v", levels)
	}
	return levels
}

func TestACutNamesItsEvidenceInOneSentence(t *testing.T) {
	sentence := regexp.MustCompile(`^In \d+ turns chosen by a coin, .*feed .* \d+% slower with this work than without, at odds of \d+ to 1[^.]*\.$`)
	if got := convicted(t)[1].Evidence; !sentence.MatchString(got) {
		t.Errorf("the evidence is %q", got)
	}
}

func TestASuccessorKeepsACutUntilThePlanHasANewVersion(t *testing.T) {
	levels, next := convicted(t), harm.New(harm.Config{Seed: 5})
	next.Restore(append(levels, harm.Cut{Plan: "heavy", Level: math.NaN()}, harm.Cut{Plan: "deep", Level: 1}))
	dose := func(from, seconds int64, version string) float64 {
		for slice := from; slice < from+seconds*harmtest.PerSecond; slice++ {
			next.Observe(harm.Reading{Slice: slice, Plans: []harm.Use{{Plan: "deep", Version: version, Wanted: 1, Allowed: 1}}}, slice+1)
		}
		s := next.Schedule()
		return s.Dose(from+seconds*harmtest.PerSecond, "deep")
	}
	// Its clock is far from its predecessor's, and then steps back. The cut's rest has a few seconds left.
	if got := dose(9e9, 2, ""); got > 1.2*levels[1].Level {
		t.Errorf("the plan was cut to %.3f, and gets %.3f", levels[1].Level, got)
	}
	if got := dose(8e9, 8, "2"); got != 1 {
		t.Errorf("a new version gets %.3f after 8 s", got)
	}
}

func BenchmarkASliceOfSixteenPlansAndEndpoints(b *testing.B) {
	trial, r := harm.New(harm.Config{Seed: 1, Routine: 0.01}), harm.Reading{}
	for i := range 16 {
		name := string(rune('a' + i))
		r.Plans = append(r.Plans, harm.Use{Plan: name, Wanted: 1, Allowed: 1})
		r.Endpoints = append(r.Endpoints, harm.Endpoint{Name: name, Times: harm.Times{{0.01, 90}, {0.05, 10}}, Sizes: 100})
	}
	for b.Loop() {
		r.Slice++
		trial.Observe(r, r.Slice+3)
	}
}

func TestAHarmlessPlanKeepsItsWorkBesideOneThatHarmsFromTheStart(t *testing.T) {
	slowtest.Sweep(t)
	kept := over(5, always(harmtest.Quiet(40).With(harmtest.Harm{All: 1, Plans: []string{"deep"}})), func(r *harmtest.Result) float64 { return mean(r.Work[0][20:]) })
	knownbug.Shows(t, mean(kept) < 0.7, fmt.Sprintf("it kept %.2f of its work", kept))
}
