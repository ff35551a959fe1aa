package gate

import "sync/atomic"

// mostIdleRunners covers the jobs that end and begin at about the same time.
const mostIdleRunners = 4

// runners runs jobs on goroutines that have run others. Growing a new one's stack is about a seventh of what a gate spends on a job.
type runners struct {
	next   chan func()
	closed <-chan struct{}
	idle   atomic.Int32
}

func (r *runners) run(f func()) {
	select {
	case r.next <- f:
	default:
		go func() {
			for ; f != nil; f = r.await() {
				f()
			}
		}()
	}
}

// await returns nil if the goroutine is not needed again.
func (r *runners) await() func() {
	defer r.idle.Add(-1)
	if r.idle.Add(1) > mostIdleRunners {
		return nil
	}
	select {
	case f := <-r.next:
		return f
	case <-r.closed:
		return nil
	}
}
