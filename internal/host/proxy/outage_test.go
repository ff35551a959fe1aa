package proxy

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// This test is expected to fail: see journal/bugs/bug-long-outage-makes-hung-replica-ready.md.
func TestAReplicaWhoseWarmUpHungStaysUnreadyThroughALongOutage(t *testing.T) {
	p, h := hangingProxy(t, 3)
	defer close(h.answer)
	w := p.watcher
	w.alive, w.failed = true, time.Now().Add(-2*failureStands)
	w.excuse(false) // as a warm-up does that has no lease
	knownbug.Shows(t, p.Ready(), "with no lease, no call may ask whether the model has loaded since")
}
