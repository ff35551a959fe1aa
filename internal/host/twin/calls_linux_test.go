package twin

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// The gate looks as it admits a job, so a call mostly begins while a look that found none is fresh.
func TestACallThatBeginsJustAfterALookIsNotTakenForSpinning(t *testing.T) {
	ring, err := newAlarm()
	if err != nil {
		t.Fatal(err)
	}
	defer ring.file.Close()
	// All of this process's core-time passes for the call's. It has no threads that a freeze could stop.
	computing := &family{processes: map[int]*process{0: {pid: os.Getpid(), tasks: -1}}}
	twin := &Twin{
		cores: 1, slots: 1, licensed: true, alarm: ring, calls: map[*call]struct{}{}, guard: newGuard(mono.Now(), 1, 1),
		baseline: &family{}, copy: &serverCopy{family: computing, served: true, listens: true},
		last: glance{at: mono.Now().Add(time.Hour), unasked: true},
	}
	if err := twin.around(t.Context(), false, func(context.Context) error { return nil }); err != nil {
		t.Fatal(err)
	}
	if computing.used == 0 || twin.guard.spinning > 0 || twin.guard.held() != "" {
		t.Errorf("of the call's %v, %v count as spinning, and the verdict is %q", computing.used, twin.guard.spinning, twin.guard.held())
	}
}
