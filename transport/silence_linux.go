package transport

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitSilence applies silenceLimit to a socket. Keepalives cannot: none is sent while data is unacknowledged.
func limitSilence(socket syscall.RawConn) error {
	var setErr error
	err := socket.Control(func(fd uintptr) {
		setErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceLimit.Milliseconds()))
	})
	return errors.Join(err, setErr)
}
