package gate

import (
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/stripe"
	"github.com/lanternfeed/ebb/internal/host/sched"
)

const (
	// A core is in a rush once it has ended rushAfter calls in a row, each within
	// rushGap of the last. No gap in a rush would fit a slice of extra work.
	rushGap   = 20 * time.Microsecond
	rushAfter = 16
	// settleAfter is how long a core may stay counted once its rush is over.
	settleAfter = 500 * time.Microsecond
)

// census counts baseline calls into the scheduler's load, and says when that
// must be acted on. It is safe for concurrent use.
//
// The load is one word, which is exact and quick to read, but which all cores
// together can change only so often. So a core in a rush stays counted from one
// call to the next, and does not touch it. The load is never too low.
type census struct {
	load *sched.Load
	// room is the most calls that can be in flight with no effect on extra work.
	room atomic.Int64

	unsettled atomic.Bool // settler is set
	settler   *time.Timer
	cores     stripe.Set[core]
}

type core struct {
	calls  int64 // whole ones, since the start
	ended  mono.Time
	streak int
	kept   bool // the call that ended last is still in the load
	passed int  // ends that the load has not been told of
}

// newCensus returns a census that calls changed when, between calls, it has lowered the load in a way that matters.
func newCensus(load *sched.Load, changed func()) *census {
	c := &census{load: load}
	c.settler = time.AfterFunc(time.Hour, func() {
		if c.settle() {
			changed()
		}
	})
	c.settler.Stop()
	return c
}

// begin counts a call that wants a core, and reports whether extra work may have to give way.
func (c *census) begin(now mono.Time) (matters bool) {
	if c.unsettled.Load() {
		s := stripe.Lock(&c.cores)
		defer s.Unlock()
		k := &s.Value
		if k.kept && now.Sub(k.ended) < rushGap {
			k.kept = false
			k.passed++
			return false
		}
		c.letGo(k)
	}
	return c.crowds(c.load.Begin(now))
}

// end is the end of a begin, and of so many whole calls. It reports whether extra work may now have more.
func (c *census) end(now mono.Time, calls int64) (matters bool) {
	if calls == 0 {
		c.load.Partial()
	}
	s := stripe.Lock(&c.cores)
	k := &s.Value
	k.calls += calls
	keep := !k.kept && k.rushes(now)
	k.kept = k.kept || keep
	s.Unlock()
	if !keep {
		return c.crowds(c.load.End(now))
	}
	if !c.unsettled.Load() && c.unsettled.CompareAndSwap(false, true) {
		c.settler.Reset(settleAfter)
	}
	return false
}

// rushes notes an end, and reports whether the core is in a rush.
func (k *core) rushes(now mono.Time) bool {
	if k.streak++; now.Sub(k.ended) >= rushGap {
		k.streak = 0
	}
	k.ended = now
	return k.streak >= rushAfter
}

// settle makes the load exact, and reports whether extra work may now have more.
func (c *census) settle() (matters bool) {
	c.unsettled.Store(false) // First, so that a call kept from here on sets the timer again.
	for k := range stripe.All(&c.cores) {
		matters = c.letGo(k) || matters
	}
	return matters
}

// letGo takes a kept call out of the load, as of when it really ended.
func (c *census) letGo(k *core) (matters bool) {
	if k.passed > 0 {
		c.load.Passed(k.passed)
		k.passed = 0
	}
	if !k.kept {
		return false
	}
	k.kept = false
	return c.crowds(c.load.End(k.ended))
}

// crowds reports whether the nth call in flight is one that extra work feels.
func (c *census) crowds(nth int) bool { return int64(nth) > c.room.Load() }

// calls is how many whole calls have ended.
func (c *census) calls() (n int64) {
	for k := range stripe.All(&c.cores) {
		n += k.calls
	}
	return n
}
