package twin

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// This test is expected to fail. It asks for what version 0.5 did: journal/changed-tests-of-0.6.md.
func TestAHarmfulTwinIsStoppedWithinASecond(t *testing.T) {
	var slowest time.Duration
	for _, h := range []host{{cores: 1, waits: 1}, {cores: 1, waits: 0.17}} {
		for seed := range uint64(seeds) {
			o, _ := h.run(seed, time.Minute)
			if o.first != Harmful {
				t.Fatalf("on %+v: %+v", h, o)
			}
			slowest = max(slowest, o.after)
		}
	}
	o, _ := host{cores: 1, waits: 1}.run(1, 2*time.Hour)
	knownbug.Shows(t, max(slowest, o.ran) > time.Second, fmt.Sprintf("a verdict took up to %v, and it was tried for %v in two hours", slowest, o.ran))
}
