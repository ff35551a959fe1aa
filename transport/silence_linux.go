package transport

import (
	"errors"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// limitSilence bounds how long a socket waits for an acknowledgement. Keepalives cannot: none is sent while data is unacknowledged.
func limitSilence(socket syscall.RawConn, limit time.Duration) error {
	var setErr error
	err := socket.Control(func(fd uintptr) {
		setErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
	return errors.Join(err, setErr)
}

// limitUnsent bounds the bytes that wait in the kernel for their turn on the network. It fails only on a closed socket, as the next write will.
func limitUnsent(socket syscall.RawConn, bytes int) {
	_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, bytes) })
}

// closeIfGone closes conn once it has been sending something again for limit, with no word from the peer's host.
// The host of a peer that is only paused goes on acknowledging. It looks until conn is closed.
func closeIfGone(conn *net.TCPConn, limit time.Duration) {
	const looks = 10
	socket, err := conn.SyscallConn()
	if err != nil {
		return
	}
	var look func(silent int)
	look = func(silent int) {
		time.AfterFunc(limit/looks, func() {
			var info *unix.TCPInfo
			if socket.Control(func(fd uintptr) { info, err = unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO) }) != nil || err != nil {
				return
			}
			switch {
			case info.Retransmits == 0:
				look(0)
			case silent < looks || time.Duration(info.Last_ack_recv)*time.Millisecond < limit:
				look(silent + 1)
			default:
				_ = conn.Close()
			}
		})
	}
	look(0)
}
