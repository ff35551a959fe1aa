//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// limitSilence leaves the system's own limit in force.
func limitSilence(syscall.RawConn, time.Duration) error { return nil }
