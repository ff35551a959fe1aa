package extra

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

func TestABanLastsWhileStragglersComeAndGrowsWithEachRelapse(t *testing.T) {
	var s Stragglers
	now, a, b := mono.Time(1), Code{Plan: "a"}, Code{Plan: "a", Method: "other"}
	for _, ban := range []time.Duration{time.Minute, 4 * time.Minute, 16 * time.Minute} {
		if got := s.Note(now, a); got != ban {
			t.Fatalf("banned for %v, want %v", got, ban)
		}
		for range 3 {
			if now = now.Add(ban - 1); s.Vet(now, a) == nil || s.Vet(now, b) != nil || s.Note(now, a) != 0 {
				t.Fatalf("a ban of %v ended early, grew or spread", ban)
			}
		}
		if now = now.Add(ban); s.Vet(now, a) != nil {
			t.Fatalf("a ban of %v did not end", ban)
		}
	}
}
