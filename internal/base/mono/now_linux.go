package mono

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// jump is the least change between the wall clock and Go's monotonic clock that
// is taken for a possible suspend.
const jump = 5 * time.Millisecond

// anchorTries makes it unlikely that a process is stalled in every reading of its anchor.
const anchorTries = 4

// anchor ties Go's monotonic clock, which stops during suspend, to CLOCK_BOOTTIME, which does not.
type anchor struct {
	at   time.Time
	boot Time
}

var current atomic.Pointer[anchor]

func init() { reanchor(nil) }

// Now reads CLOCK_BOOTTIME, nearly always without the system call. A suspend
// moves the wall clock against Go's monotonic clock, so the kernel is asked again
// whenever those two part. A step of the wall clock causes that question and no more.
func Now() Time {
	a := current.Load()
	now := time.Now()
	elapsed := now.Sub(a.at)
	if (time.Duration(now.UnixNano()-a.at.UnixNano()) - elapsed).Abs() > jump {
		return reanchor(a)
	}
	return a.boot.Add(elapsed)
}

// Quick is Now at half the cost, for timing work. It misses a suspend until
// somebody calls Now, so no lease may be checked against it.
func Quick() Time {
	a := current.Load()
	return a.boot.Add(time.Since(a.at))
}

func bootTime() Time {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts) // It cannot fail on a kernel that Go supports.
	return Time(ts.Nano())
}

// readAnchor reads the kernel's clock first, so that a stall between two readings
// can only make an anchor late. Of a few anchors, it keeps the least late.
func readAnchor(boot func() Time, now func() time.Time) (best *anchor) {
	for range anchorTries {
		a := &anchor{boot: boot()}
		if a.at = now(); best == nil || a.boot > best.boot.Add(a.at.Sub(best.at)) {
			best = a
		}
	}
	return best
}

func reanchor(old *anchor) Time {
	a := readAnchor(bootTime, time.Now)
	if old != nil {
		a.boot = max(a.boot, old.boot.Add(a.at.Sub(old.at)))
	}
	if !current.CompareAndSwap(old, a) {
		return Now()
	}
	return a.boot.Add(time.Since(a.at))
}
