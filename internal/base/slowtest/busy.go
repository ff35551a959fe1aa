package slowtest

import (
	"fmt"
	"math/big"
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
	const lasts = 8 * time.Second
	const tick, leastLate, mostLate, mostStolen = 10 * time.Millisecond, 4 * time.Millisecond, 0.002, 0.01
	began, before := time.Now(), stolenSeconds()
	var lost, afterStalls atomic.Int64
	var watching sync.WaitGroup
	watching.Go(func() {
		for until := began; t.Context().Err() == nil; {
			due := time.Now().Add(tick)
			time.Sleep(tick)
			if late := time.Since(due); late >= leastLate {
				lost.Add(int64(late))
				afterStalls.Add(int64(lasts - max(time.Until(until), 0)))
				until = time.Now().Add(lasts)
			}
		}
	})
	t.Cleanup(watching.Wait)
	return func() bool {
		span := time.Since(began).Seconds()
		late, stolen := time.Duration(lost.Load()).Seconds()/span, 0.0
		for core, seconds := range stolenSeconds() {
			stolen += (seconds - before[core]) / span / float64(len(before))
		}
		t.Logf("a timer was late for %.2f%% of the time, and %.2f%% was stolen", 100*late, 100*stolen)
		return late > mostLate && time.Duration(afterStalls.Load()).Seconds() > span/2 || stolen > mostStolen
	}
}

// stolenSeconds is for each core that this process may use, and empty where the kernel does not say.
func stolenSeconds() map[int]float64 {
	stolen, allowed := map[int]float64{}, new(big.Int)
	status, _ := os.ReadFile("/proc/self/status")
	_, mask, _ := strings.Cut(string(status), "Cpus_allowed:")
	_, _ = fmt.Sscanf(strings.ReplaceAll(mask, ",", ""), "%x", allowed)
	stat, _ := os.ReadFile("/proc/stat")
	_, cores, _ := strings.Cut(string(stat), "\n")
	for line := range strings.Lines(cores) {
		var core, x, ticks int
		if _, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &x, &x, &x, &x, &x, &x, &x, &ticks); err == nil && allowed.Bit(core) == 1 {
			stolen[core] = float64(ticks) / 100
		}
	}
	return stolen
}
