package conduit

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// undelivered reports whether c's peer has yet to acknowledge something, and still may.
func undelivered(c *net.TCPConn) bool {
	info := infoOf(c)
	return info.State != unix.BPF_TCP_CLOSE && (info.Unacked > 0 || info.Notsent_bytes > 0)
}

// hasLeft reports whether c's peer has closed or reset it, even behind bytes that are yet to be read.
func hasLeft(c *net.TCPConn) bool { return infoOf(c).State != unix.BPF_TCP_ESTABLISHED }

// hasUnread reports whether bytes have arrived that are yet to be read.
func hasUnread(c *net.TCPConn) bool {
	var unread int
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { unread, _ = unix.IoctlGetInt(int(fd), unix.SIOCINQ) })
	}
	return unread > 0
}

func roundTrip(c *net.TCPConn) time.Duration { return time.Duration(infoOf(c).Rtt) * time.Microsecond }

// isUnanswered reports whether a socket has asked for a connection and heard nothing.
func isUnanswered(socket syscall.RawConn) bool {
	return rawInfoOf(socket).State == unix.BPF_TCP_SYN_SENT
}

func infoOf(c *net.TCPConn) unix.TCPInfo {
	raw, err := c.SyscallConn()
	if err != nil {
		return unix.TCPInfo{State: unix.BPF_TCP_CLOSE}
	}
	return rawInfoOf(raw)
}

func rawInfoOf(socket syscall.RawConn) unix.TCPInfo {
	info := unix.TCPInfo{State: unix.BPF_TCP_CLOSE}
	_ = socket.Control(func(fd uintptr) {
		if got, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *got
		}
	})
	return info
}
