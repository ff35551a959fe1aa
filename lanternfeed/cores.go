package lanternfeed

import (
	"context"
	"runtime"
	"time"
)

// cores hands a host's cores to calls in the order in which they ask. Each
// element is a free core, with the time by which its last call overran.
type cores chan time.Duration

func newCores(n int) cores {
	c := make(cores, n)
	for range n {
		c <- 0
	}
	return c
}

// acquire waits for a core. The caller releases it unless there is an error.
func (c cores) acquire(ctx context.Context, t *task) error {
	select {
	case <-c:
		return nil
	default:
	}
	select {
	case t.overrun = <-c:
		// The previous call's reply should leave before this call takes the processor.
		runtime.Gosched()
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (c cores) release(t *task) { c <- t.overrun }
