//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

// limitSilence leaves the system's own limit in force.
func limitSilence(syscall.RawConn, time.Duration) error { return nil }

func closeIfGone(*net.TCPConn, time.Duration) {}

func limitUnsent(syscall.RawConn, int) {}
