package slowtest

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// WatchMachine returns a function that says whether the machine has been short of CPU since this call.
// It goes by a timer of its own and the kernel's count of stolen time, so that Ebb's word excuses no test.
func WatchMachine(t *testing.T) (busy func() bool) {
	// A stall of 16 ms in each 8 s is the least for which a client rightly holds most plans back.
	// The timer does not see the core of a pinned process, but any VM has some core that loses a little.
	const tick, leastLate, mostLate, mostStolen = 10 * time.Millisecond, 4 * time.Millisecond, 0.002, 0.1
	began, before := time.Now(), stolenSeconds()
	var lost atomic.Int64
	var watching sync.WaitGroup
	watching.Go(func() {
		for t.Context().Err() == nil {
			due := time.Now().Add(tick)
			time.Sleep(tick)
			if late := time.Since(due); late >= leastLate {
				lost.Add(int64(late))
			}
		}
	})
	t.Cleanup(watching.Wait)
	return func() bool {
		span := time.Since(began).Seconds()
		late, stolen := time.Duration(lost.Load()).Seconds()/span, 0.0
		for core, seconds := range stolenSeconds() {
			stolen = max(stolen, (seconds-before[core])/span)
		}
		t.Logf("a timer was late for %.2f%% of the time, and up to %.2f%% of a core was stolen", 100*late, 100*stolen)
		return late > mostLate || stolen > mostStolen
	}
}

// stolenSeconds is by core, and empty where the kernel does not say.
func stolenSeconds() map[int]float64 {
	stolen := map[int]float64{}
	stat, _ := os.ReadFile("/proc/stat")
	_, cores, _ := strings.Cut(string(stat), "\n")
	for line := range strings.Lines(cores) {
		var core, x, ticks int
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &x, &x, &x, &x, &x, &x, &x, &ticks); err == nil {
			stolen[core] = float64(ticks) / 100
		}
	}
	return stolen
}
