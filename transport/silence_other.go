//go:build !linux

package transport

import "syscall"

// limitSilence leaves the system's own limit in force.
func limitSilence(syscall.RawConn) error { return nil }
