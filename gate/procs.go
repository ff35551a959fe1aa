package gate

import (
	"runtime/metrics"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// processors asks the runtime whether every P is taken. A count of calls and jobs cannot
// tell, since each may compute on any number of goroutines.
type processors struct {
	mu      sync.Mutex
	askedAt mono.Time
	running [1]metrics.Sample
}

// filled reports whether procs goroutines or more are running. It asks at most once in an interval, and is false in between.
func (p *processors) filled(now mono.Time, interval time.Duration, procs int) bool {
	if !p.mu.TryLock() {
		return false
	}
	defer p.mu.Unlock()
	if now.Sub(p.askedAt) < interval {
		return false
	}
	p.askedAt, p.running[0].Name = now, "/sched/goroutines/running:goroutines"
	metrics.Read(p.running[:])
	return p.running[0].Value.Uint64() >= uint64(procs)
}

// allProcessors is global because the Ps are.
var allProcessors processors
