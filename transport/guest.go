package transport

import "net"

// SocketOf returns the socket under a connection that an HTTPServer without TLS has accepted.
func SocketOf(conn net.Conn) *net.TCPConn { return conn.(halfClosing).tcp.stream.(*net.TCPConn) }

// Keep exempts such a connection from being closed to make room for a new one.
func Keep(conn net.Conn) {
	g := conn.(halfClosing).tcp
	g.of.mu.Lock()
	defer g.of.mu.Unlock()
	delete(g.of.guests, g)
}
