//go:build !linux || race

package proxy

import "net"

// The race detector learns the order of a write and its read from package syscall, so it needs that.
func unwatch(conn net.Conn) wire { return watched{conn} }
