package gate

import (
	"testing"
	"testing/fstest"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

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
		var s squeeze
		for half := range int64(8) {
			got := s.observe(coreUse{
				mono.Time(half * 5e8), ticks{all: 1000 + 50*half, idle: c.idle * half / 2, interrupts: c.interrupts * half / 2},
				time.Duration(c.process*half) * 5 * time.Millisecond, float64(c.baseline) / 200, float64(c.extra) / 200,
			})
			if want := c.want && half >= 3; got != want {
				t.Errorf("%s: %v after %d half seconds", name, got, half)
			}
		}
	}
}

func TestOnlyTheChosenCoresAreCounted(t *testing.T) {
	stat := fstest.MapFS{"proc/stat": {Data: []byte("cpu  9 9 9 9 9 9 9 9\ncpu0 7 7 7 7 7 7 7 7\ncpu1 1 0 0 20 3 0 400 0\ncpu10 1 0 0 20 0 100 0 5\nintr 1\n")}}
	if got, want := readCoreTicks(stat, func(core int) bool { return core != 0 }), (ticks{550, 43, 500, 5}); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
