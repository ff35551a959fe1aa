package sched

import (
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
)

// Load counts the baseline calls on a host, and the core-time that they take.
// It is the one part of this package that any goroutine may use without a lock.
type Load struct {
	cores, shared int64 // all cores, and those that extra work may use
	inFlight      atomic.Int64
	calls         atomic.Int64
	onAll         coreTime
	onShared      coreTime
}

// Begin counts a baseline call that wants a core from now on.
func (l *Load) Begin(now mono.Time) {
	l.shift(now, l.inFlight.Add(1), 1)
}

// End is the end of a Begin.
func (l *Load) End(now mono.Time) {
	l.calls.Add(1)
	l.shift(now, l.inFlight.Add(-1)+1, -1)
}

// InFlight is how many baseline calls want a core now.
func (l *Load) InFlight() int { return int(l.inFlight.Load()) }

// shift opens or closes an interval on the nth core, if there is one.
func (l *Load) shift(now mono.Time, nth, by int64) {
	if nth <= l.cores {
		l.onAll.shift(now, by)
	}
	if nth <= l.shared {
		l.onShared.shift(now, by)
	}
}

// coreTime sums the lengths of intervals, open ones included, with one atomic
// add at each end. The low 16 bits count the open intervals. The rest holds
// ends less starts in microseconds, and may wrap.
type coreTime struct{ packed atomic.Int64 }

const countBits = 16

func (c *coreTime) shift(now mono.Time, by int64) {
	c.packed.Add(by * (1 - int64(now)/1e3<<countBits))
}

// since returns the time summed since the reading in last, and updates it.
func (c *coreTime) since(now mono.Time, last *int64) time.Duration {
	v := c.packed.Load()
	open := int64(int16(v))
	total := v - open + open*(int64(now)/1e3)<<countBits
	d := time.Duration((total-*last)>>countBits) * time.Microsecond
	if d < 0 { // Another core stamped an interval a moment after our now.
		return 0
	}
	*last = total
	return d
}

// usage is what the scheduler has learned from its Load.
type usage struct {
	at                  mono.Time
	lastAll, lastShared int64
	lastCalls           int64

	// Decaying sums over about usageMemory, in seconds and calls.
	span, busy, free, calls float64
}

// update reads the load, and returns the core-time since the last reading that
// baseline used and that extra work could have used.
func (u *usage) update(now mono.Time, l *Load, unkept int) (busy, free time.Duration) {
	dt := now.Sub(u.at)
	busy = l.onAll.since(now, &u.lastAll)
	free = max(0, dt*time.Duration(l.shared+int64(unkept))-l.onShared.since(now, &u.lastShared))
	calls := l.calls.Load()
	keep := float64(usageMemory) / float64(usageMemory+dt)
	u.span = u.span*keep + dt.Seconds()
	u.busy = u.busy*keep + busy.Seconds()
	u.free = u.free*keep + free.Seconds()
	u.calls = u.calls*keep + float64(calls-u.lastCalls)
	u.at, u.lastCalls = now, calls
	return busy, free
}

// spareCores is how many cores extra work has had to itself lately, on average.
func (u *usage) spareCores() float64 { return u.free / max(u.span, 1e-9) }

// callTime is the mean time that a baseline call keeps a core.
func (u *usage) callTime() time.Duration {
	return time.Duration(u.busy / max(u.calls, 1) * 1e9)
}

// servesBaseline reports whether there is any baseline here to protect.
func (u *usage) servesBaseline() bool { return u.calls > 0.1 }
