package sim

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestDelaysFollowTheCallAndTakeTheirShare(t *testing.T) {
	measured, early := Measured.numbers(), Early.numbers()
	const calls, cost = 100_000, 3 * time.Millisecond
	sum := func(c *machineCosts, cores, running int, extra bool) (lost time.Duration) {
		for id := range uint64(calls) {
			lost += c.delay(&task{left: float64(cost), extra: extra, luck: luckOf(id, 1, scenario.Baseline, scenario.StageLight, 0)}, cores, running)
		}
		return lost / calls
	}
	for name, c := range map[string]struct{ got, want time.Duration }{
		"one core":               {sum(&measured, 1, 0, false), strayTakes * cost / measured.strayEvery},
		"alone on four":          {sum(&measured, 4, 0, false), 0},
		"baseline beside others": {sum(&measured, 4, 2, false), time.Duration(measured.stacks * float64(kernelTick) / 2)},
		"a job beside others":    {sum(&measured, 4, 2, true), time.Duration(measured.extraStacks * float64(kernelTick) / 2)},
		"early costs":            {sum(&early, 1, 0, false) + sum(&early, 4, 2, true), 0},
	} {
		if math.Abs(float64(c.got-c.want)) > 0.05*float64(c.want) {
			t.Errorf("%s: a call loses %v, want %v", name, c.got, c.want)
		}
	}
}
