package cores

import (
	"context"
	"runtime"
	"slices"
	"sync"
)

// slots keeps one of several cores free of extra work, since only an idle core notices the network at once.
var slots slotQueue

func slotsOf(cores int) int { return max(cores-1, 1) }

// A slotQueue gives out slots in the order asked. Their number follows GOMAXPROCS, which changes with a container's limit.
type slotQueue struct {
	mu      sync.Mutex
	taken   int
	waiting []chan struct{}
}

// take waits for a slot until ctx ends. Unless it fails, free is due.
func (q *slotQueue) take(ctx context.Context) error {
	given := make(chan struct{})
	q.mu.Lock()
	q.waiting = append(q.waiting, given)
	q.fillLocked()
	q.mu.Unlock()
	select {
	case <-given:
		return nil
	case <-ctx.Done():
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.waiting, given); i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
		return ctx.Err()
	}
	return nil
}

func (q *slotQueue) free() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.taken--
	q.fillLocked()
}

func (q *slotQueue) fillLocked() {
	for len(q.waiting) > 0 && q.taken < slotsOf(runtime.GOMAXPROCS(0)) {
		close(q.waiting[0])
		q.taken, q.waiting = q.taken+1, q.waiting[1:]
	}
}
