package lanternfeed

import (
	"context"
	"runtime"
	"time"
)

// cores hands a host's cores to calls in the order in which they ask. Each element is a free core.
type cores chan freeCore

type freeCore struct {
	number int
	// overrun is the time by which its last call overran.
	overrun time.Duration
}

func newCores(n int) cores {
	c := make(cores, n)
	for number := range n {
		c <- freeCore{number: number}
	}
	return c
}

// acquire waits for a core. The caller releases it unless there is an error.
func (c cores) acquire(ctx context.Context, t *task) error {
	select {
	case free := <-c:
		t.core = free.number
		return nil
	default:
	}
	select {
	case free := <-c:
		t.core, t.overrun = free.number, free.overrun
		// The previous call's reply should leave before this call takes the processor.
		runtime.Gosched()
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c cores) release(t *task) { c <- freeCore{t.core, t.overrun} }
