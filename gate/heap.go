package gate

import (
	"runtime/metrics"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

// watchHeap tells the scheduler what the process allocates, and what collecting it costs.
func (g *Gate) watchHeap() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/cpu/classes/gc/total:cpu-seconds"}}
	tick := time.NewTicker(sched.HeapEvery)
	defer tick.Stop()
	for {
		metrics.Read(samples)
		heap := sched.Heap{
			Bytes:      samples[0].Value.Uint64(),
			Collecting: time.Duration(samples[1].Value.Float64() / float64(g.procs.Load()) * float64(time.Second)),
		}
		g.step(func(now mono.Time) { g.sched.Heap(now, heap) })
		select {
		case <-tick.C:
		case <-g.closed:
			return
		}
	}
}
