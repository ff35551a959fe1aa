//go:build !linux

package conduit

import "net"

func undelivered(*net.TCPConn) bool { return false }

func hasLeft(*net.TCPConn) bool { return false }
