package controller

import "golang.org/x/sys/unix"

// clockIsSynced reports whether a time service such as NTP has told the kernel that the wall clock is right.
func clockIsSynced() bool {
	state, err := unix.Adjtimex(&unix.Timex{}) // With no modes, it only reads.
	return err == nil && state != unix.TIME_ERROR
}
