package gate

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/mono"
)

const aSlice = 50 * time.Microsecond

func TestOnlyAThreadThatDisplacesAnotherNaps(t *testing.T) {
	var s seat
	now := mono.Time(time.Second)
	for _, step := range []struct {
		what   string
		after  time.Duration
		thread int
		nap    bool
	}{
		{"the first on a core", 0, 1, false},
		{"its next slice", aSlice, 1, false},
		{"a thread that cuts in", aSlice, 2, true},
		{"the first, going on", aSlice, 1, false},
		{"the other, woken here again", aSlice, 2, false},
		{"a thread on a core that has been idle", time.Millisecond, 3, false},
		{"a later one that cuts in", aSlice, 1, true},
	} {
		now = now.Add(step.after)
		if got := s.take(now, step.thread); got != step.nap {
			t.Errorf("%s: nap = %v", step.what, got)
		}
	}
}

// Some sandboxes give threads that run side by side the same core's number.
func TestNapsThatDoNotHelpBecomeRare(t *testing.T) {
	var s seat
	now, naps := mono.Time(time.Second), 0
	for turn := range int(time.Second / aSlice) {
		if now = now.Add(aSlice); s.take(now, 1+turn%2) {
			naps++
		}
	}
	if naps == 0 || naps > 60 {
		t.Errorf("%d naps in a second", naps)
	}
	now = now.Add(time.Second)
	for range 2 {
		now = now.Add(time.Millisecond)
		if s.take(now, 1); !s.take(now.Add(aSlice), 2) {
			t.Error("naps stayed rare after the sharing had ended")
		}
	}
}

func BenchmarkLeaveSharedCore(b *testing.B) {
	for b.Loop() {
		leaveSharedCore(mono.Now())
	}
}
