//go:build !linux

package lanternfeed

import "time"

// wakeRuntime is needed only where the runtime's poller rounds to milliseconds.
func wakeRuntime(time.Duration) (done func()) { return func() {} }
