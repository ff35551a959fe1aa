package squeeze

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestASqueezeIsForgottenWithItsReadings(t *testing.T) {
	var w Watch
	r := Reading{All: 1, Baseline: 0.5}
	for half := range 12 {
		if got, want := w.Observe(r), half >= 3 && half < 9; got != want || len(w.readings) > 4 {
			t.Errorf("%v after %d half seconds, from %d readings", got, half, len(w.readings))
		}
		r.At, r.All, r.Process = r.At+mono.Time(5e8), r.All+0.5, r.Process+0.5
		if half < 6 {
			r.Process -= 0.1
		}
	}
}

func TestAFullHostIsSqueezedIfOthersTakeMoreThanItLeaves(t *testing.T) {
	for name, c := range map[string]struct {
		// Percentages of one core. The first three are the kernel's count, and the others the gate's.
		process, idle, interrupts, baseline, extra int64
		want                                       bool
	}{
		"a worker takes the last of it":   {90, 2, 0, 98, 0, true},
		"interrupts do, in its name":      {98, 2, 6, 98, 0, true},
		"it is overloaded by itself":      {100, 0, 0, 100, 0, false},
		"it has room beside the worker":   {80, 14, 0, 86, 0, false},
		"extra work fills the room":       {96, 0, 0, 76, 20, false},
		"its calls wait for other hosts":  {70, 26, 0, 100, 0, false},
		"it has half of a shared core":    {50, 0, 0, 100, 0, false},
		"a batch job fills the gaps":      {86, 0, 1, 87, 0, false},
		"its CPU goes on background work": {90, 2, 0, 10, 0, false},
	} {
		var w Watch
		for half := range int64(8) {
			got := w.Observe(Reading{
				At: mono.Time(half * 5e8), All: float64(1000+50*half) / 100, Idle: float64(c.idle*half/2) / 100, Interrupts: float64(c.interrupts*half/2) / 100,
				Process: float64(c.process*half) / 200, Baseline: float64(c.baseline) / 200, Extra: float64(c.extra) / 200,
			})
			if want := c.want && half >= 3; got != want {
				t.Errorf("%s: %v after %d half seconds", name, got, half)
			}
		}
	}
}
