package load

import (
	"time"

	"golang.org/x/sys/unix"
)

// sleep may return early.
func sleep(d time.Duration) {
	span := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&span, nil)
}
