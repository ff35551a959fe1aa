package transport

import (
	"context"
	"crypto/tls"
	"net"
)

// wrapped is what Config.Wrap made of a connection.
type wrapped struct {
	net.Conn
	under net.Conn
}

// beneath returns the socket of a connection from Dial or Listen, and nil for any other.
func beneath(conn net.Conn) *nonblocking {
	switch c := conn.(type) {
	case *tls.Conn:
		return beneath(c.NetConn())
	case wrapped:
		return beneath(c.under)
	case *nonblocking:
		return c
	}
	return nil
}

// Flushed waits until the kernel has taken everything written to a connection from Dial or Listen,
// or the connection has failed. A writer that would rather wait than meet ErrBacklog calls it before
// each Write. The only error is ctx's.
func Flushed(ctx context.Context, conn net.Conn) error {
	if c := beneath(conn); c != nil {
		c.mu.Lock()
		running, flushed := c.flushing >= 0, c.flushed
		c.mu.Unlock()
		if running {
			select {
			case <-flushed:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
	}
	return nil
}
