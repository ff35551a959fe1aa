package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestDialedConnectionsGiveUpOnASilentPeer(t *testing.T) {
	l, err := Config{}.Listen("")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	conn, err := Config{}.dialTCP(t.Context(), l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	file, err := conn.File()
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	ms, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
	if err != nil || int64(ms) != silenceLimit.Milliseconds() {
		t.Errorf("TCP_USER_TIMEOUT is %d ms (%v), want %v", ms, err, silenceLimit)
	}
}
