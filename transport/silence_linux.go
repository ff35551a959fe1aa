package transport

import (
	"errors"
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
