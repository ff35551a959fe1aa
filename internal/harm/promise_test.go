package harm_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/harm"
	"github.com/lanternfeed/ebb/internal/harm/harmtest"
)

// routine is the fleet's coin, with plans that are never cut.
func routine(seed uint64) *harm.Schedule {
	s := &harm.Schedule{Seed: seed, Phases: []harm.Phase{{Length: 1, Off: 0.01}}}
	for _, plan := range harmtest.Plans {
		s.Phases[0].Plans = append(s.Phases[0].Plans, harm.Level{Plan: plan.Name, Share: 1})
	}
	return s
}

// find runs a world under the routine. It returns the finding of each 10 s, and the truth for the whole run.
func find(w harmtest.World, seed uint64) (found []harm.Finding, truth *harmtest.Result) {
	var p harm.Promise
	w.Fixed = routine(seed)
	w.Saw = func(_ *harm.Trial, r harm.Reading) {
		if p.Observe(w.Fixed, r.Slice, r.Endpoints[0].Times, r.Endpoints[0].Times); (r.Slice+1)%(10*harmtest.PerSecond) == 0 {
			found = append(found, p.Finding())
		}
	}
	truth = w.Run(seed)
	return found, truth
}

// heldShare fails if too many of a world's intervals miss. It returns the share of all runs that have an interval which holds p99.
func heldShare(t *testing.T, world func(uint64) harmtest.World) float64 {
	slowtest.Sweep(t)
	const runs = 40
	misses := func(r harm.Ratio, truth float64) bool { return r.High > 0 && (truth < r.Low || truth > r.High) }
	var stated, p99, median, wrong int
	standings := map[harm.Standing]int{}
	for seed := range uint64(runs) {
		found, truth := find(world(firstSeed+seed), firstSeed+seed)
		f := found[len(found)-1]
		if standings[f.Standing]++; f.Standing == harm.Broken && truth.P99 < 1.05 || f.Standing == harm.Kept && truth.P99 > 1.15 {
			wrong++
		}
		if f.P99.High > 0 {
			stated++
		}
		if misses(f.P99, truth.P99) {
			p99++
		}
		if misses(f.Median, truth.Median) || f.Median.High == 0 {
			median++
		}
	}
	t.Logf("%d of %d intervals miss p99, and %d of %d the median; %d kept, %d broken, %d wrongly",
		p99, stated, median, runs, standings[harm.Kept], standings[harm.Broken], wrong)
	if float64(p99) > 0.15*float64(stated) || median > 0.15*runs || wrong > runs/20 || stated < runs/5 {
		t.Error("too many intervals miss")
	}
	return float64(stated-p99) / runs
}

func TestThePromisesIntervalsHoldThePairedFigures(t *testing.T) {
	for name, world := range map[string]harmtest.World{"quiet": harmtest.Quiet(400), "harmed": harmtest.Quiet(400).With(harmtest.Harm{Tail: 0.6})} {
		if held := heldShare(t, always(world)); held < 0.85 {
			t.Errorf("%s: %.2f of the runs have an interval that holds p99", name, held)
		}
	}
}

// This test is expected to fail: journal/changed-tests-of-0.6.md.
func TestThePromiseHasAnIntervalOnABusyVM(t *testing.T) {
	held := heldShare(t, func(s uint64) harmtest.World { return harmtest.Busy(400, s) })
	knownbug.Shows(t, held < 0.85, fmt.Sprintf("%.2f of the runs have an interval that holds p99", held))
}

// steady has 500 requests in each slice, of which 10 are slow. Each slice has a pace of its own.
type steady struct {
	harm.Promise
	schedule *harm.Schedule
	dice     *rand.Rand
	slice    int64
}

func newSteady() *steady { return &steady{schedule: routine(4), dice: rand.New(rand.NewPCG(1, 2))} }

// run has extra work make baselines so many times slower, and hold the quick ones until some time.
func (s *steady) run(span time.Duration, slower, heldUntil float64) harm.Finding {
	for range span / harm.Slice {
		pace, until := math.Exp(0.05*s.dice.NormFloat64()), 0.0
		if s.schedule.Dose(s.slice, "heavy") > 0 {
			pace, until = pace*slower, heldUntil
		}
		baselines := harm.Times{{Seconds: 0.02 * pace, Count: 490}, {Seconds: 0.05 * pace, Count: 10}}
		replies := slices.Clone(baselines)
		for i := range replies {
			replies[i].Seconds = max(replies[i].Seconds, until)
		}
		s.Observe(s.schedule, s.slice, replies, baselines)
		s.slice++
	}
	return s.Finding()
}

func TestThePromiseIsKeptBrokenOrNotYetKnown(t *testing.T) {
	for _, c := range []struct {
		span              time.Duration
		slower, heldUntil float64
		want              harm.Standing
		p99, median       float64
	}{
		{time.Second, 2, 0, harm.NotYetKnown, 0, 0},
		{9 * time.Minute, 1.1, 0, harm.NotYetKnown, 1.1, 1.1},
		{9 * time.Minute, 1.02, 0, harm.Kept, 1.02, 1.02},
		{9 * time.Minute, 1.3, 0, harm.Broken, 1.3, 1.3},
		{9 * time.Minute, 1, 0.04, harm.Kept, 1, 2},
		{9 * time.Minute, 1, 0.07, harm.Broken, 1.4, 3.5},
	} {
		f := newSteady().run(c.span, c.slower, c.heldUntil)
		if f.Standing != c.want || f.Span != c.span || c.p99 < f.P99.Low || c.p99 > f.P99.High || c.median < f.Median.Low || c.median > f.Median.High {
			t.Errorf("%+v: the finding is %+v", c, f)
		}
	}
}

func TestThePromiseLooksBackNoFurtherThanAChange(t *testing.T) {
	s := newSteady()
	for _, c := range []struct {
		span        time.Duration
		slower      float64
		want        harm.Standing
		least, most time.Duration
	}{
		{2 * time.Hour, 1.02, harm.Kept, 2 * time.Hour, 2 * time.Hour},
		{9 * time.Minute, 1.3, harm.Broken, 5 * time.Minute, 10 * time.Minute},
		{20 * time.Minute, 1.5, harm.Broken, 5 * time.Minute, 10 * time.Minute},
		{15 * time.Minute, 1, harm.Kept, 5 * time.Minute, 10 * time.Minute},
	} {
		if f := s.run(c.span, c.slower, 0); f.Standing != c.want || f.Span < c.least || f.Span > c.most {
			t.Errorf("%+v: the finding is %+v", c, f)
		}
	}
	s.slice -= 1e6
	if f := s.run(time.Second, 1, 0); f.Standing != harm.NotYetKnown || f.Span != time.Second {
		t.Errorf("after the clock was set back, the finding is %+v", f)
	}
}

func TestThePromiseSeesHarmThatLags(t *testing.T) {
	slowtest.Sweep(t)
	found, truth := find(harmtest.Quiet(1200).With(harmtest.Harm{All: 0.5, LagS: 5}), firstSeed)
	f := found[len(found)-1]
	knownbug.Shows(t, f.P99.High < truth.P99, fmt.Sprintf("p99 was %.2f times as long, and the finding is %+v", truth.P99, f))
}

// BenchmarkTimeToAStanding gives the minutes until the first "kept" or "broken", in half of the runs and in nine of ten. Run it with -benchtime 20x.
// A run that has none counts as infinite. It also gives the share of all findings that had the wrong standing.
func BenchmarkTimeToAStanding(b *testing.B) {
	quiet := func(rate float64, minutes int, h harmtest.Harm) func(uint64) harmtest.World {
		return always(harmtest.Quiet(60 * minutes).At(rate).With(h))
	}
	for _, c := range []struct {
		name  string
		world func(uint64) harmtest.World
		want  harm.Standing
	}{
		{"quiet/150", quiet(150, 600, harmtest.Harm{}), harm.Kept},
		{"quiet/1500", quiet(1500, 60, harmtest.Harm{}), harm.Kept},
		{"quiet/18000", quiet(18000, 5, harmtest.Harm{}), harm.Kept},
		{"busy/1500", func(s uint64) harmtest.World { return harmtest.Busy(3600, s) }, harm.Kept},
		{"tail60/150", quiet(150, 300, harmtest.Harm{Tail: 0.6}), harm.Broken},
		{"tail60/1500", quiet(1500, 30, harmtest.Harm{Tail: 0.6}), harm.Broken},
		{"tail60/18000", quiet(18000, 5, harmtest.Harm{Tail: 0.6}), harm.Broken},
	} {
		b.Run(c.name, func(b *testing.B) {
			var minutes []float64
			var findings, wrong, right float64
			for seed := uint64(2 * firstSeed); b.Loop(); seed++ {
				found, _ := find(c.world(seed), seed)
				first := math.Inf(1)
				for i, f := range found {
					if findings++; f.Standing == c.want {
						first = min(first, float64(i+1)/6)
					} else if f.Standing != harm.NotYetKnown {
						wrong++
					}
				}
				if minutes = append(minutes, first); found[len(found)-1].Standing == c.want {
					right++
				}
			}
			slices.Sort(minutes)
			b.ReportMetric(minutes[(len(minutes)-1)/2], "min-half")
			b.ReportMetric(minutes[(len(minutes)-1)*9/10], "min-nine")
			b.ReportMetric(right/float64(len(minutes)), "settled-at-end")
			b.ReportMetric(wrong/findings, "wrong")
		})
	}
}

// BenchmarkPromise gives what one endpoint costs the leader, for each slice and for each status.
func BenchmarkPromise(b *testing.B) {
	var p harm.Promise
	var last harm.Reading
	w := harmtest.Quiet(400)
	w.Fixed = routine(1)
	w.Saw = func(_ *harm.Trial, r harm.Reading) {
		p.Observe(w.Fixed, r.Slice, r.Endpoints[0].Times, r.Endpoints[0].Times)
		last = r
	}
	w.Run(1)
	b.Run("finding", func(b *testing.B) {
		for b.Loop() {
			p.Finding()
		}
	})
	b.Run("slice", func(b *testing.B) {
		for b.Loop() {
			p.Observe(w.Fixed, last.Slice, last.Endpoints[0].Times, last.Endpoints[0].Times)
		}
	})
}
