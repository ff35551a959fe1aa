package pod

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/squeeze"
)

// second is one second of a machine on whose first four cores the process runs.
func second(cores int, own Core, rest Time, waited float64) Interval {
	return Interval{Cores: slices.Concat(slices.Repeat([]Core{own}, 4), slices.Repeat([]Core{{Time: rest}}, cores-4)), Process: 4 * own.Ours, Waited: waited}
}

func TestAPodReadsTheStolenTimeThatAVMWould(t *testing.T) {
	hit, fine := Core{Time{All: 1, Idle: 0.2, Stolen: 0.2}, 0.6}, Core{Time{All: 1, Idle: 0.4}, 0.6}
	spread := Interval{Cores: slices.Repeat([]Core{{Time{All: 1, Idle: 0.95, Stolen: 0.0125}, 0.0375}}, 64), Process: 2.4}
	for name, c := range map[string]struct {
		Interval
		want float64
	}{
		"a VM":                           {second(4, hit, Time{}, 0), 0.2},
		"a pod on an idle node":          {second(64, hit, Time{All: 1, Idle: 0.98}, 0), 0.2},
		"a pod that moves between cores": {spread, 0.2},
		"only its neighbors lose time":   {second(64, fine, Time{All: 1, Idle: 0.05, Stolen: 0.05}, 0), 0},
		"the count went back":            {second(4, Core{Time: Time{All: 1, Stolen: -9}}, Time{}, 0), 0},
		"the kernel does not say":        {Interval{}, 0},
	} {
		if got := c.Own(4).StolenShare(); math.Abs(got-c.want) > 1e-9 {
			t.Errorf("%s: %v, want %v", name, got, c.want)
		}
	}
}

func TestAPodIsSqueezedWhenAVMWouldBe(t *testing.T) {
	full := Time{All: 1, Interrupts: 0.01}
	for name, c := range map[string]struct {
		Interval
		baseline float64
		want     bool
	}{
		"a VM whose baseline wants 4 cores and gets 3": {second(4, Core{full, 0.75}, full, 1), 4, true},
		"the same in a pod on a full node":             {second(64, Core{full, 0.75}, full, 1), 4, true},
		"a pod that gets all it wants on a full node":  {second(64, Core{full, 0.75}, full, 0.05), 3.05, false},
		"a pod whose calls wait for other hosts":       {second(64, Core{full, 0.75}, full, 0.05), 4, false},
	} {
		var watch squeeze.Watch
		got := false
		for n := 1.0; n <= 4; n++ {
			sum := Time{}.Add(c.Own(4), n)
			got = watch.Observe(squeeze.Reading{At: mono.Time(n * 1e9), All: sum.All, Idle: sum.Idle, Interrupts: sum.Interrupts, Process: n * c.Process, Baseline: c.baseline})
		}
		if got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

func TestOnlyWaitsForNeighborsOnFullCoresAreContention(t *testing.T) {
	for name, c := range map[string]struct {
		Interval
		want bool
	}{
		"a neighbor has half of each core":   {second(4, Core{Time{All: 1}, 0.5}, Time{}, 2), true},
		"its threads wait for each other":    {second(4, Core{Time{All: 1}, 0.97}, Time{}, 2), false},
		"a batch job fills the gaps":         {second(4, Core{Time{All: 1}, 0.5}, Time{}, 0.01), false},
		"the neighbors have cores to choose": {second(8, Core{Time{All: 1}, 0.5}, Time{All: 1, Idle: 1}, 2), false},
	} {
		if c.Contended() != c.want {
			t.Errorf("%s: %v", name, !c.want)
		}
	}
}
