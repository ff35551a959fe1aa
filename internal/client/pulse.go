package client

import (
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// The pulse beats every pulseEvery, until pulseBeats have passed with no plan wanted.
const pulseEvery, pulseBeats = 10 * time.Millisecond, 100

// pulse times the process's own lateness, with a timer like those that end holds.
type pulse struct {
	Process
	wanted  atomic.Bool
	beating atomic.Bool
}

// processPulse serves all of a process's clients, since they are starved together.
var processPulse pulse

// want keeps the pulse going. It writes nothing that cores share, but once in pulseBeats.
func (p *pulse) want() {
	if !p.wanted.Load() {
		p.wanted.Store(true)
	}
	if !p.beating.Load() && p.beating.CompareAndSwap(false, true) {
		p.beat(pulseBeats)
	}
}

// beat times one sleep, and then the next. No goroutine waits meanwhile, so none outlives a client.
func (p *pulse) beat(left int) {
	if left == 0 {
		if !p.wanted.Swap(false) {
			p.beating.Store(false)
			return
		}
		left = pulseBeats
	}
	due := mono.Now().Add(pulseEvery)
	time.AfterFunc(pulseEvery, func() {
		p.note(due, mono.Now())
		p.beat(left - 1)
	})
}

func (p *pulse) note(due, now mono.Time) { p.Stalled(now, now.Sub(due)) }
