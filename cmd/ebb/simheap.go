package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// A simulation makes much garbage and keeps little, so it collects rarely. The checker
// keeps much, in arrays that cost the collector nothing. So garbage is held near a size, and not a ratio.
const (
	simGarbage                    = 3 << 29
	leastGCPercent, mostGCPercent = 40, 300
)

// A pair of runs needs at least heapPerHost, so to ask for that much at once costs no memory.
const heapPerHost, mostHugeHosts = 1 << 20, 2000

// paceCollector keeps garbage near simGarbage until it is stopped.
func paceCollector(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	before := debug.SetGCPercent(mostGCPercent)
	var pacing sync.WaitGroup
	pacing.Go(func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for wait.Sleep(ctx, 100*time.Millisecond) {
			metrics.Read(live)
			debug.SetGCPercent(int(min(max(100*simGarbage/(1+live[0].Value.Uint64()), leastGCPercent), mostGCPercent)))
		}
	})
	return func() {
		cancel()
		pacing.Wait()
		debug.SetGCPercent(before)
	}
}
