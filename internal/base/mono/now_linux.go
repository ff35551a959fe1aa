package mono

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// jump is the least change between the wall clock and Go's monotonic clock that
// is taken for a possible suspend.
const jump = 5 * time.Millisecond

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

// reanchor reads the kernel's clock first, so that a delay between the two
// readings can only understate a suspend, by that delay, and never invent one.
func reanchor(old *anchor) Time {
	var ts unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts) // It cannot fail on a kernel that Go supports.
	a := &anchor{time.Now(), Time(ts.Nano())}
	if old != nil {
		a.boot = max(a.boot, old.boot.Add(a.at.Sub(old.at)))
	}
	if !current.CompareAndSwap(old, a) {
		return Now()
	}
	return a.boot
}
