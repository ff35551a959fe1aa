package peers

import (
	"slices"
	"sync"
	"time"
)

// tail follows baseline's p99, as a hedging policy does. It is the median over recent
// batches, so that a slow spell does not lengthen the wait after it.
type tail struct {
	mu          sync.Mutex
	batch, p99s []time.Duration
	median      time.Duration
}

func (t *tail) add(took time.Duration) {
	const batchSize, batches = 500, 60
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.batch = append(t.batch, took); len(t.batch) < batchSize {
		return
	}
	slices.Sort(t.batch)
	t.p99s = append(t.p99s[max(0, len(t.p99s)+1-batches):], t.batch[batchSize*99/100-1])
	t.batch = t.batch[:0]
	t.median = slices.Sorted(slices.Values(t.p99s))[(len(t.p99s)-1)/2]
}

// times returns a multiple of the p99, or zero until a batch is full.
func (t *tail) times(factor float64) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return time.Duration(factor * float64(t.median))
}
