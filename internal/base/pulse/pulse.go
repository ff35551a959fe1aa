// Package pulse keeps one timer going while a process does extra work.
//
// A client learns from it how late its process runs. It also bounds how long Go's monitor thread sleeps,
// so that Ebb's reads and writes need not wake that thread: see transport.UnwatchDuringPulse.
package pulse

import (
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// The pulse beats as often as the monitor thread looks at a busy process, until idleBeats have passed with no call of Want.
const every, idleBeats = 10 * time.Millisecond, 100

var (
	wanted, beating atomic.Bool
	observer        atomic.Pointer[func(now mono.Time, late time.Duration)]
)

// Observe has f told how late each beat is.
func Observe(f func(now mono.Time, late time.Duration)) { observer.Store(&f) }

// Want keeps the pulse going. It writes nothing that cores share, but once in idleBeats.
func Want() {
	if !wanted.Load() {
		wanted.Store(true)
	}
	if !beating.Load() && beating.CompareAndSwap(false, true) {
		beat(idleBeats)
	}
}

// Beating reports whether a beat is due.
func Beating() bool { return beating.Load() }

// beat times one sleep, and then the next. No goroutine waits meanwhile, so none outlives a client or a gate.
func beat(left int) {
	if left == 0 {
		if !wanted.Swap(false) {
			beating.Store(false)
			return
		}
		left = idleBeats
	}
	due := mono.Now().Add(every)
	time.AfterFunc(every, func() {
		if observe, now := observer.Load(), mono.Now(); observe != nil {
			(*observe)(now, now.Sub(due))
		}
		beat(left - 1)
	})
}
