//go:build unix

package owncpu

import (
	"syscall"
	"time"
)

// Used is the core-time that this process has used.
func Used() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for bad arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
