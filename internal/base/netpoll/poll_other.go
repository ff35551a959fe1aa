//go:build !unix

package netpoll

import (
	"runtime"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Poll can only give way to goroutines that are already runnable, since pipes are not polled here.
func Poll(mono.Time, time.Duration) (took time.Duration, joined int) {
	runtime.Gosched()
	return 0, 0
}

func Await() (waited bool) { return false }

func Overdue(time.Duration) bool { return false }
