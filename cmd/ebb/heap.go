package main

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// A pace holds garbage near a size, and not a ratio, within bounds on GOGC.
type pace struct{ garbage, leastPercent, mostPercent uint64 }

var (
	// A simulation makes much garbage and keeps little, so it collects rarely. The checker
	// keeps much, in arrays that cost the collector nothing.
	simPace = pace{3 << 29, 40, 300}
	// A ledger with very many cells keeps such arrays too, and must not take twice their size.
	ledgerPace = pace{96 << 20, 25, 100}
)

// A pair of runs needs at least heapPerHost, so to ask for that much at once costs no memory.
const heapPerHost, mostHugeHosts = 1 << 20, 2000

// paceCollector keeps to p until it is stopped.
func paceCollector(ctx context.Context, p pace) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	before := debug.SetGCPercent(int(p.mostPercent))
	var pacing sync.WaitGroup
	pacing.Go(func() {
		live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		for set := p.mostPercent; wait.Sleep(ctx, 100*time.Millisecond); {
			metrics.Read(live)
			if percent := min(max(100*p.garbage/(1+live[0].Value.Uint64()), p.leastPercent), p.mostPercent); percent != set {
				set = percent
				debug.SetGCPercent(int(percent)) // It stops the world.
			}
		}
	})
	return func() {
		cancel()
		pacing.Wait()
		debug.SetGCPercent(before)
	}
}
