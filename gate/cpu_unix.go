//go:build unix

package gate

import (
	"syscall"
	"time"
)

// processCPU is the core-time that this process has used.
func processCPU() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for bad arguments.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
