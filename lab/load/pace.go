// Package load is the lab's open-loop generator: it sends each request to its
// client's process at the scheduled time, whatever became of earlier ones.
package load

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// spinFor is how long before its time a wait on a core of its own stops sleeping.
// It covers the time that an idle virtual core can take to wake.
const spinFor = 2 * time.Millisecond

// Wait returns at the given time. Go's timers are about 1 ms late in an idle
// process, which is all the lag that a run is allowed, so it sleeps in the
// kernel. With spin it keeps its core busy for the last stretch.
func Wait(until mono.Time, spin bool) {
	for left := until.Sub(mono.Now()); left > 0; left = until.Sub(mono.Now()) {
		switch {
		case !spin:
			sleep(left)
		case left > spinFor:
			sleep(left - spinFor)
		}
	}
}
