//go:build unix

package netpoll

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

var poller struct {
	sync.Mutex
	last atomic.Int64 // a mono.Time
	bell *bell
	rung bool
	// parked is set while the goroutine with the lock waits for the scheduler to poll.
	parked atomic.Bool
	// joined counts the goroutines that have come to wait for that.
	joined atomic.Int64
}

// polled wakes one of the goroutines that await a poll. Each wakes the next unless another poll has
// begun, so that few are ever runnable. They keep off the poller's lock, which that poll needs.
var polled = sync.NewCond(new(sync.Mutex))

// Poll lets every goroutine whose socket or timer is ready run, unless
// that was done within the last interval. It returns how long the poll took, and how many goroutines awaited it.
func Poll(now mono.Time, interval time.Duration) (took time.Duration, joined int) {
	p := &poller
	if !p.TryLock() {
		// The goroutine that is polling may be waiting for this P.
		runtime.Gosched()
		return 0, 0
	}
	due := now.Sub(Last()) >= interval && openPoller()
	if due {
		p.rung = false
		p.last.Store(int64(now))
		p.parked.Store(true)
		_ = p.bell.Read(ringThenHear)
		polled.L.Lock()
		p.parked.Store(false)
		polled.Signal()
		polled.L.Unlock()
		took, joined = mono.Now().Sub(now), int(p.joined.Swap(0))
	}
	p.Unlock()
	if due {
		runtime.Gosched() // The others that were ready queue behind this goroutine.
	}
	return took, joined
}

// Await returns once a poll that is under way has ended. That takes a P with nothing to run,
// which never comes while more goroutines than there are Ps take turns at them.
func Await() (waited bool) {
	p := &poller
	if !p.parked.Load() {
		return false
	}
	p.joined.Add(1)
	polled.L.Lock()
	defer polled.L.Unlock()
	for p.parked.Load() {
		polled.Wait()
	}
	polled.Signal()
	return true
}

// Last returns when the last poll began.
func Last() mono.Time { return mono.Time(poller.last.Load()) }

// Overdue reports whether a poll has been under way for longer than patience.
func Overdue(patience time.Duration) bool {
	return poller.parked.Load() && mono.Now().Sub(Last()) > patience
}

func ringThenHear(fd uintptr) (done bool) {
	p := &poller
	if !p.rung {
		p.rung = true
		return !p.bell.ring(fd)
	}
	p.bell.silence(fd)
	return true
}

// openPoller fails only while the process is out of files.
func openPoller() bool {
	if poller.bell == nil {
		poller.bell = newBell()
	}
	return poller.bell != nil
}
