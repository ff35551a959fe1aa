package mono

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads CLOCK_BOOTTIME. Go's own monotonic clock stops during suspend.
func Now() Time {
	var ts unix.Timespec
	// The call cannot block, and cannot fail on any kernel that Go supports.
	_, _, _ = unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0)
	return Time(ts.Nano())
}
