//go:build !linux

package conduit

import (
	"net"
	"syscall"
)

func undelivered(*net.TCPConn) bool { return false }

func isUnanswered(syscall.RawConn) bool { return false }

func hasLeft(*net.TCPConn) bool { return false }
