package transport

import "net"

// Unread reports whether the kernel holds bytes from the peer that have not been
// read, which shows that a silence is the reader's own. It never blocks, and is
// false for a connection that it cannot see into.
func Unread(conn net.Conn) (unread bool) {
	c := beneath(conn)
	if c == nil {
		return false
	}
	_ = c.raw.Control(func(fd uintptr) { // It fails only on a closed connection.
		unread = readable(fd)
	})
	return unread
}
