//go:build !race

// These trials are arithmetic, which the race detector would slow twentyfold for nothing.

package check

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/lab/report"
)

// shareWith is the share of interleaved trials whose latency has a status.
func shareWith(status report.Status, w weather, h harm) float64 {
	const trials = 200
	got := make([]float64, trials)
	inParallel(trials, func(i int) {
		if w.trial(h, true, rand.New(rand.NewPCG(uint64(i), 1))).Promises[report.Latency] == status {
			got[i] = 1
		}
	})
	var sum float64
	for _, one := range got {
		sum += one
	}
	return sum / trials
}

func TestInterleavingTellsHarmFromNoise(t *testing.T) {
	slowtest.Sweep(t)
	for name, w := range map[string]weather{"calm": calm, "stormy": stormy} {
		broken, holds := shareWith(report.Broken, w, steadily(1)), shareWith(report.Hold, w, steadily(1.15))
		if t.Logf("%s: with no harm %.1f%% are broken, and with 15%% harm %.1f%% hold", name, 100*broken, 100*holds); broken > 0.05 || holds > 0.01 {
			t.Fail()
		}
	}
}

// procedure makes every run, in the order that a user would. The simulator is blind to the harm, and the standard rig is calm.
func procedure(w weather, h harm, seed uint64) (*judged, witnesses) {
	rnd := rand.New(rand.NewPCG(seed, 2))
	all := witnesses{null: w.trial(steadily(1), false, rnd), interleaved: w.trial(h, true, rnd), standard: calm.trial(h, false, rnd)}
	all.simulated = &judged{Report: &report.Report{Verdict: report.Pass, Pairs: leastPairs}}
	all.standard.Noise = new(report.Noise)
	run := w.trial(h, false, rnd)
	run.weighNoise(run.Report, all)
	return run, all
}

func TestThriceTheLatencyIsNeverPutDownToTheMachine(t *testing.T) {
	slowtest.Sweep(t)
	inOneWindow := func(second int) float64 {
		if second/5 == 3 {
			return 3
		}
		return 1
	}
	for _, w := range []weather{calm, gusty, stormy} {
		for name, h := range map[string]harm{"steadily": steadily(3), "in one window": inOneWindow} {
			inParallel(2, func(seed int) {
				if run, _ := procedure(w, h, uint64(seed)); run.Verdict != report.Fail || run.HarvestCounts() {
					t.Errorf("%s, in %v with seed %d: %s, %+v", name, w, seed, run.Verdict, run.Noise)
				}
			})
		}
	}
}

func TestNoiseAloneCanBePutDownToTheMachine(t *testing.T) {
	slowtest.Sweep(t)
	for _, w := range []weather{gusty, stormy} {
		var failed, putDown atomic.Int64
		inParallel(8, func(seed int) {
			if run, _ := procedure(w, steadily(1), uint64(seed)); run.Verdict == report.Fail {
				if failed.Add(1); run.HarvestCounts() {
					putDown.Add(1)
				}
			}
		})
		if t.Logf("%v: %d of %d failures were put down to the machine", w, putDown.Load(), failed.Load()); putDown.Load() == 0 {
			t.Fail()
		}
	}
}
