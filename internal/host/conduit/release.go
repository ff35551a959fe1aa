package conduit

import "net"

// Release closes a connection whose exchange is over, without keeping its port in TIME_WAIT, where one
// connection for each call would use up the ports. The peer reads a clean end, since that comes before the reset.
func Release(c net.Conn) error {
	if tcp, ok := c.(*net.TCPConn); ok {
		_ = tcp.CloseWrite()
		_ = tcp.SetLinger(0)
	}
	return c.Close()
}
