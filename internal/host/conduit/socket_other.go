//go:build !linux

package conduit

import (
	"net"
	"syscall"
	"time"
)

func undelivered(*net.TCPConn) bool { return false }

func isUnanswered(syscall.RawConn) bool { return false }

func hasLeft(*net.TCPConn) bool { return false }

func hasUnread(*net.TCPConn) bool { return false }

func roundTrip(*net.TCPConn) time.Duration { return 0 }
