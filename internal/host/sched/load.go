package sched

import (
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Load counts the baseline calls on a host, and the core-time that they take.
// It is the one part of this package that any goroutine may use without a lock.
// Until baseline fills the host, a call touches only one cache line that all cores share.
type Load struct {
	// cores and shared are those that the host began with: all, and those that extra work may use if any is kept free.
	// They cannot change under calls in flight. So each core that has gone since counts as one more call, and each that has come as one fewer.
	cores, shared int64
	gone          callTime

	_          cacheLine
	all        callTime
	overCores  callTime // of the calls that found no core
	overShared callTime // of those that found no shared one
	ended      atomic.Int64
	_          cacheLine
	partial    atomic.Int64  // ends that were not those of whole calls
	long       chan interval // nil unless the host is Timed
}

type interval struct{ began, ended mono.Time }

type cacheLine [56]byte

// Begin counts a baseline call that wants a core from now on. It returns how many are in flight with it.
func (l *Load) Begin(now mono.Time) int { return l.overflow(now, l.all.shift(now, 1), 1) }

// End is the end of a Begin. It returns how many were in flight with it.
func (l *Load) End(now mono.Time) int {
	l.ended.Add(1)
	return l.overflow(now, l.all.shift(now, -1)+1, -1)
}

// Passed counts calls that each passed their core straight to the next, with no End or Begin.
func (l *Load) Passed(calls int) { l.ended.Add(int64(calls)) }

// Partial says that an End is not that of a whole call, as when the call goes on to wait.
func (l *Load) Partial() { l.partial.Add(1) }

// Took gives a whole call's times, before its End. It reports whether Advance is due.
func (l *Load) Took(began, ended mono.Time) (due bool) {
	if ended.Sub(began) <= shortCall {
		return false
	}
	select {
	case l.long <- interval{began, ended}:
	default:
	}
	return len(l.long) > mostUntold/2
}

// InFlight is how many baseline calls want a core now.
func (l *Load) InFlight() int { return int(l.all.open() - l.gone.open()) }

func (l *Load) resize(now mono.Time, cores int) {
	for l.cores-l.gone.open() > int64(cores) {
		l.overflow(now, l.all.shift(now, 1), 1)
		l.gone.shift(now, 1)
	}
	for l.cores-l.gone.open() < int64(cores) {
		l.gone.shift(now, -1)
		l.overflow(now, l.all.shift(now, -1)+1, -1)
	}
}

// Changes differs after any Begin or End.
func (l *Load) Changes() [2]int64 { return [2]int64{l.all.packed.Load(), l.ended.Load()} }

func (l *Load) overflow(now mono.Time, nth, by int64) int {
	if nth > l.shared {
		l.overShared.shift(now, by)
	}
	if nth > l.cores {
		l.overCores.shift(now, by)
	}
	return int(nth - l.gone.open())
}

// callTime sums the lengths of intervals, open ones included, with one atomic
// add at each end. The low bits count the open intervals. The rest holds ends
// less starts in microseconds, and may wrap.
type callTime struct{ packed atomic.Int64 }

const countBits = 20

func openIn(packed int64) int64 { return packed << (64 - countBits) >> (64 - countBits) }

func (c *callTime) open() int64 { return openIn(c.packed.Load()) }

// shift opens or closes an interval, and returns how many are then open.
func (c *callTime) shift(now mono.Time, by int64) int64 {
	return openIn(c.packed.Add(by * (1 - (int64(now)/1e3)<<countBits)))
}

// since returns the time summed since the reading in last, and updates it. It
// can be a little off either way while other cores are stamping intervals, and
// the next reading makes that good.
func (c *callTime) since(now mono.Time, last *int64) time.Duration {
	v := c.packed.Load()
	total := v - openIn(v) + (openIn(v)*(int64(now)/1e3))<<countBits
	d := time.Duration((total-*last)>>countBits) * time.Microsecond
	*last = total
	return d
}

// usage is what the scheduler has learned from its Load.
type usage struct {
	at                                     mono.Time
	lastAll, lastOverCores, lastOverShared int64
	lastGone, lastCalls                    int64

	// Decaying sums over about usageMemory, in seconds and calls.
	span, busy, free, calls float64
}

// update reads the load, and returns the core-time since the last reading that
// baseline used and that extra work could have used.
func (u *usage) update(now mono.Time, l *Load, keepFree, unkept int) (busy, free time.Duration) {
	dt := now.Sub(u.at)
	all := l.all.since(now, &u.lastAll)
	onCores := all - l.overCores.since(now, &u.lastOverCores)
	busy = onCores - l.gone.since(now, &u.lastGone)
	free = dt*time.Duration(l.shared+int64(unkept)) - all + l.overShared.since(now, &u.lastOverShared)
	if keepFree == 0 {
		free = dt*time.Duration(l.cores) - onCores
	}
	u.add(now, busy, free, l.ended.Load())
	return busy, free
}

// add takes the core-time since the last reading, and how many calls have ever ended.
func (u *usage) add(now mono.Time, busy, free time.Duration, calls int64) {
	dt := now.Sub(u.at)
	keep := float64(usageMemory) / float64(usageMemory+dt)
	u.span = u.span*keep + dt.Seconds()
	u.busy = u.busy*keep + busy.Seconds()
	u.free = u.free*keep + free.Seconds()
	u.calls = u.calls*keep + float64(calls-u.lastCalls)
	u.at, u.lastCalls = now, calls
}

// spareCores is how many cores extra work has had to itself lately, on average.
func (u *usage) spareCores() float64 { return u.free / max(u.span, 1e-9) }

func (u *usage) idleShare(cores int) float64 {
	return max(0, 1-u.busy/max(u.span, 1e-9)/float64(cores))
}

// callTime is the mean time that a baseline call keeps a core.
func (u *usage) callTime() time.Duration {
	return time.Duration(u.busy / max(u.calls, 1) * 1e9)
}

// servesBaseline reports whether there is any baseline here to protect.
func (u *usage) servesBaseline() bool { return u.calls > 0.1 }
