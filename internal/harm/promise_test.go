package harm_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/harm"
	"github.com/lanternfeed/ebb/internal/harm/harmtest"
)

// find runs a world whose plans are never cut, and returns what a Promise makes of it beside the truth.
func find(w harmtest.World, seed uint64) (harm.Finding, *harmtest.Result) {
	p := harm.NewPromise(seed)
	w.Fixed = &harm.Schedule{Seed: seed, Phases: []harm.Phase{{Length: 1, Off: 0.01}}}
	for _, plan := range harmtest.Plans {
		w.Fixed.Phases[0].Plans = append(w.Fixed.Phases[0].Plans, harm.Level{Plan: plan.Name, Share: 1})
	}
	w.Saw = func(_ *harm.Trial, r harm.Reading) { p.Observe(w.Fixed, r.Slice, r.Endpoints[0].Times) }
	r := w.Run(seed)
	return p.Finding(), r
}

func TestThePromisesIntervalsHoldThePairedFigures(t *testing.T) {
	slowtest.Sweep(t)
	const runs = 40
	for name, world := range map[string]func(uint64) harmtest.World{
		"quiet":   always(harmtest.Quiet(400)),
		"harmed":  always(harmtest.Quiet(400).With(harmtest.Harm{Tail: 0.6})),
		"busy VM": func(s uint64) harmtest.World { return harmtest.Busy(400, s) },
	} {
		var p99, median, width float64
		standings := map[harm.Standing]int{}
		for seed := range uint64(runs) {
			f, truth := find(world(firstSeed+seed), firstSeed+seed)
			if standings[f.Standing]++; f.Standing == harm.Broken && truth.P99 < 1.05 || f.Standing == harm.Kept && truth.P99 > 1.15 {
				standings[harm.Broken+1]++
			}
			if f.P99.Low <= truth.P99 && truth.P99 <= f.P99.High {
				p99++
			}
			if f.Median.Low <= truth.Median && truth.Median <= f.Median.High {
				median++
			}
			width += f.P99.High / f.P99.Low / runs
		}
		t.Logf("%s: of %d intervals %g hold p99 and %g the median; p99's spans %.2f times; %d kept, %d broken, %d wrongly",
			name, runs, p99, median, width, standings[harm.Kept], standings[harm.Broken], standings[harm.Broken+1])
		if min(p99, median) < 0.85*runs || standings[harm.Broken+1] > runs/20 {
			t.Errorf("%s: too many intervals miss", name)
		}
	}
}

func TestThePromiseIsKeptBrokenOrNotYetKnown(t *testing.T) {
	schedule := &harm.Schedule{Seed: 4, Phases: []harm.Phase{{Length: 1, Off: 0.01}}}
	for _, c := range []struct {
		slices int64
		slower float64
		want   harm.Standing
	}{{50, 2, harm.NotYetKnown}, {3000, 1.1, harm.NotYetKnown}, {3000, 1.02, harm.Kept}, {3000, 1.3, harm.Broken}} {
		p, dice := harm.NewPromise(1), rand.New(rand.NewPCG(1, 2))
		for slice := range c.slices {
			scale := math.Exp(0.05 * dice.NormFloat64())
			if schedule.Dose(slice, "a") > 0 {
				scale *= c.slower
			}
			p.Observe(schedule, slice, harm.Times{{Seconds: 0.02 * scale, Count: 490}, {Seconds: 0.05 * scale, Count: 10}})
		}
		if f := p.Finding(); f.Standing != c.want {
			t.Errorf("%d slices that are %g times as slow: the promise is %+v, want %v", c.slices, c.slower, f, c.want)
		}
	}
}
