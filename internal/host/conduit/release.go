package conduit

import (
	"errors"
	"net"
	"syscall"
)

// Release closes a connection whose exchange is over, without keeping its port in TIME_WAIT, where one
// connection for each call would use up the ports. The peer reads a clean end, since that comes before the reset.
// A reset would discard what has yet to be delivered, such as an upload that was answered early, so then it only closes.
func Release(c net.Conn) error {
	if tcp, ok := c.(*net.TCPConn); ok {
		delivered := !undelivered(tcp)
		if closeWrite(tcp); delivered {
			ResetUnlessEnded(tcp)
		}
	}
	return c.Close()
}

// IsSilent reports whether a TCP connection is open, and has nothing to read. If it had, it is of no more use.
func IsSilent(c net.Conn) (silent bool) {
	socket, ok := c.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err == nil && raw.Control(func(fd uintptr) {
		_, err := syscall.Read(int(fd), make([]byte, 1))
		silent = errors.Is(err, syscall.EAGAIN)
	}) == nil && silent
}
