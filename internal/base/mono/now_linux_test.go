package mono

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// An anchor from before a suspend lags the kernel's clock by the time asleep.
func TestReanchoringCountsASuspendAndNeverGoesBack(t *testing.T) {
	defer current.Store(current.Load())
	var ts unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &ts); err != nil {
		t.Fatal(err)
	}
	boot := Time(ts.Nano())
	for _, lag := range []time.Duration{time.Hour, -time.Hour} {
		old := &anchor{time.Now(), boot.Add(-lag)}
		current.Store(old)
		if got := reanchor(old); got < max(boot, old.boot) || Now() < got {
			t.Errorf("with a lag of %v, the clock reads %v from the kernel's", lag, got.Sub(boot))
		}
	}
}

func TestQuickKeepsInStepWithNow(t *testing.T) {
	if before, quick, after := Now(), Quick(), Now(); quick < before || quick > after {
		t.Errorf("Quick read %d between %d and %d", quick, before, after)
	}
}

// The lab's processes compare their clocks, so one that was stalled as it started must not lag the others.
func TestAStallBetweenTheTwoReadingsLeavesNoLag(t *testing.T) {
	origin := time.Now()
	for stalled := range anchorTries {
		var elapsed time.Duration
		readings := 0
		a := readAnchor(func() Time { return Time(elapsed) }, func() time.Time {
			if readings++; readings == stalled+1 {
				elapsed += 8 * time.Millisecond
			}
			return origin.Add(elapsed)
		})
		if lag := a.at.Sub(origin) - time.Duration(a.boot); lag != 0 {
			t.Errorf("after a stall in reading %d, the clock lags by %v", stalled, lag)
		}
	}
}
