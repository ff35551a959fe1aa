package place

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestAShortcutIsUsedOnlyWhileItsGateAcknowledges(t *testing.T) {
	at := func(ms time.Duration) mono.Time { return mono.Time(time.Hour + ms*time.Millisecond) }
	s := NewShortcut(at(0))
	if s.Open(at(1)) || s.Failed(at(1)) {
		t.Error("one that is being dialed is neither open nor failed")
	}
	s.Receipt(at(1))
	if s.Send(at(5000), 1<<20); !s.Open(at(5100)) || s.Open(at(5400)) {
		t.Error("a call of 1 MiB should have about 300 ms for its receipt")
	}
	if s.Receipt(at(5500)); !s.Open(at(9000)) {
		t.Error("a late receipt should open it again")
	}
	if s.Broken(at(10_000)); s.Open(at(10_001)) || s.Spent(at(15_000)) || !s.Spent(at(21_000)) {
		t.Error("a broken one should be remembered for 10 s, and then dialed afresh")
	}
}
