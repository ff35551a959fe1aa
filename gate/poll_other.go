//go:build !unix

package gate

import (
	"runtime"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// pollNetwork can only give way to goroutines that are already runnable, since pipes are not polled here.
func pollNetwork(mono.Time, time.Duration) (took time.Duration, joined int) {
	runtime.Gosched()
	return 0, 0
}

func awaitPoll() (waited bool) { return false }
