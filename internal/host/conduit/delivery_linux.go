package conduit

import (
	"net"

	"golang.org/x/sys/unix"
)

// undelivered reports whether c's peer has yet to acknowledge something, and still may.
func undelivered(c *net.TCPConn) (waiting bool) {
	raw, err := c.SyscallConn()
	if err != nil {
		return false
	}
	_ = raw.Control(func(fd uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
		waiting = err == nil && info.State != unix.BPF_TCP_CLOSE && (info.Unacked > 0 || info.Notsent_bytes > 0)
	})
	return waiting
}
