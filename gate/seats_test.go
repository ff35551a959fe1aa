package gate

import (
	"runtime"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const aSlice = 50 * time.Microsecond

func TestOnlyAThreadThatDisplacesAnotherNaps(t *testing.T) {
	var s seat
	now := mono.Time(time.Second)
	first, second, third, extra := sitter{thread: 1}, sitter{thread: 2}, sitter{thread: 3}, sitter{4, true}
	for _, step := range []struct {
		what  string
		after time.Duration
		who   sitter
		nap   bool
	}{
		{"the first on a core", 0, first, false},
		{"its next slice", aSlice, first, false},
		{"a thread that cuts in", aSlice, second, true},
		{"the first, going on", aSlice, first, false},
		{"the other, woken here again", aSlice, second, false},
		{"a thread on a core that has been idle", time.Millisecond, third, false},
		{"a later one that cuts in", aSlice, first, true},
		{"extra work on an idle core", time.Millisecond, extra, false},
		{"baseline that cuts in on it", aSlice, first, false},
		{"the extra work, coming back", aSlice, extra, true},
	} {
		now = now.Add(step.after)
		if got := s.take(now, step.who); got != step.nap {
			t.Errorf("%s: nap = %v", step.what, got)
		}
	}
}

// Some sandboxes give threads that run side by side the same core's number.
func TestNapsThatDoNotHelpBecomeRare(t *testing.T) {
	var s seat
	now, naps := mono.Time(time.Second), 0
	for turn := range int(time.Second / aSlice) {
		if now = now.Add(aSlice); s.take(now, sitter{thread: 1 + turn%2}) {
			naps++
		}
	}
	if naps == 0 || naps > 60 {
		t.Errorf("%d naps in a second", naps)
	}
	now = now.Add(time.Second)
	for range 2 {
		now = now.Add(time.Millisecond)
		if s.take(now, sitter{thread: 1}); !s.take(now.Add(aSlice), sitter{thread: 2}) {
			t.Error("naps stayed rare after the sharing had ended")
		}
	}
}

func TestBaselineTakesASeatOnlyUnderALease(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	sits := func() (sat bool) {
		time.Sleep(2 * displacedWithin) // So that it displaces nobody.
		spreading.Store(nil)            // as on a machine of more cores
		before := mono.Now()
		_ = Yield(t.Context())
		for i := range seats {
			s := &seats[i]
			s.Lock()
			sat = sat || s.at >= before && !s.sitter.extra
			s.Unlock()
		}
		return sat
	}
	inBaseline.keepNapping(0)
	if sits() {
		t.Error("baseline took a seat with no gate in the process")
	}
	if leasedGateOf(t, 4, nil); !sits() {
		t.Error("baseline took no seat under a lease")
	}
}

func BenchmarkLeaveSharedCore(b *testing.B) {
	for b.Loop() {
		leaveSharedCore(mono.Now(), false)
	}
}
