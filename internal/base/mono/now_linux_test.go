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
