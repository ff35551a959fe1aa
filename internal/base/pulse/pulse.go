// Package pulse keeps one timer going while a process does extra work.
//
// A client learns from it how late its process runs. It also bounds how long Go's monitor thread sleeps,
// so that Ebb's reads and writes need not wake that thread: see transport.UnwatchDuringPulse.
// Each beat wakes an idle process, so one with few plans beats seldom, until a beat is late.
package pulse

import (
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

var (
	// wanted and plans are what has been asked since the last beat.
	wanted         atomic.Bool
	plans          atomic.Int64
	going, isQuick atomic.Bool
	awaiting       atomic.Int64
	pace           Pace // belongs to whoever has set going
	observer       atomic.Pointer[func(now mono.Time, late time.Duration)]
)

// Observe has f told how late each beat is.
func Observe(f func(now mono.Time, late time.Duration)) { observer.Store(&f) }

// Want keeps the pulse quick. It writes nothing that cores share, but once a beat.
func Want() {
	if !wanted.Load() {
		wanted.Store(true)
	}
	start()
}

// Plan keeps the pulse going, and makes it quick if it is called often.
func Plan() {
	plans.Add(1)
	start()
}

// Await notes that Ebb's connections may wake the user's code, until Awaited is called.
func Await() { awaiting.Add(1) }

// Awaited ends an Await.
func Awaited() { awaiting.Add(-1) }

// Covers reports whether the monitor thread may sleep on. Either the next beat will soon wake it, or there is nothing for it to preempt.
func Covers() bool { return isQuick.Load() || awaiting.Load() == 0 }

func start() {
	if !going.Load() && going.CompareAndSwap(false, true) {
		beat(mono.Now(), 0)
	}
}

// beat times one sleep, and then the next. No goroutine waits meanwhile, so none outlives a client or a gate.
func beat(now mono.Time, late time.Duration) {
	gap := pace.Next(now, late, plans.Swap(0), wanted.Swap(false))
	if isQuick.Store(gap == quick); gap == 0 {
		going.Store(false)
		return
	}
	time.AfterFunc(gap, func() {
		at := mono.Now()
		late := at.Sub(now) - gap
		if observe := observer.Load(); observe != nil {
			(*observe)(at, late)
		}
		beat(at, late)
	})
}
