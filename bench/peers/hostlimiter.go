package peers

import (
	"context"
	"os"
	"runtime"
	"sync"
	"time"

	"google.golang.org/grpc"
)

// hostLimiter is every peer's server-side limiter. Baseline passes at once, and a
// sheddable call starts on an idle core, or once it has aged. Unlike a gate, it cannot take that core back.
type hostLimiter struct {
	cores int
	age   time.Duration
	// bell wakes admit. It is a pipe so that the runtime must poll the network first:
	// on a busy core, baseline's calls wait unread in their sockets.
	bell *os.File

	mu    sync.Mutex
	queue queue
	// baseline and extra count the calls that have been let through.
	baseline, extra int
	rung            bool
}

// newHostLimiter's goroutine lasts as long as the process.
func newHostLimiter(s Setting, cores int) (grpc.UnaryServerInterceptor, error) {
	rings, bell, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	l := &hostLimiter{cores: cores, age: milliseconds(s.AgeMs), bell: bell, queue: queue{lean: milliseconds(s.LeanMs), travel: milliseconds(s.HopMs)}}
	go func() {
		for ring := make([]byte, 1); ; l.admit() {
			if _, err := rings.Read(ring); err != nil {
				return
			}
			runtime.Gosched() // Calls that the same poll found go first.
		}
	}()
	return l.intercept, nil
}

func (l *hostLimiter) intercept(ctx context.Context, in any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	s, extra := sheddableOf(ctx)
	if !extra {
		l.change(func() { l.baseline++ })
		defer l.change(func() { l.baseline-- })
		return handle(ctx, in)
	}
	var w *waiter
	deadline, _ := ctx.Deadline()
	l.change(func() { w = l.queue.offer(s, deadline, time.Now(), l.cores) })
	if w == nil || !w.await(ctx, func(w *waiter) { l.change(func() { l.queue.withdraw(w) }) }) {
		return nil, errShed
	}
	defer l.change(func() { l.extra-- })
	return handle(ctx, in)
}

// mayStart sheds, and then reports whether the first call may go.
func (l *hostLimiter) mayStart() bool {
	now := time.Now()
	if l.queue.shed(now); len(l.queue.waiting) == 0 || l.extra >= l.cores {
		return false
	}
	return l.baseline+l.extra < l.cores || now.Sub(l.queue.waiting[0].arrived) >= l.age
}

// change makes an edit under the lock, and rings if a call could then start.
func (l *hostLimiter) change(edit func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit()
	if l.mayStart() && !l.rung {
		l.rung = true
		_, _ = l.bell.Write([]byte{0}) // The pipe is empty, and is never closed.
	}
}

func (l *hostLimiter) admit() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.rung = false
	for ; l.mayStart(); l.extra++ {
		l.queue.admit(nil)
	}
}
