package lane_test

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lanternfeed/ebb/lane"
	"github.com/lanternfeed/ebb/transport"
)

// Linux counts a paused peer's full window as silence, and would fail every call in flight.
func TestALaneSetsNoLimitOnAServersPause(t *testing.T) {
	l := listen(t, "")
	serve(t, l, fine)
	dialed := make(chan net.Conn, 1)
	c := lane.Dial(transport.Config{Wrap: func(conn net.Conn, _ string) net.Conn { dialed <- conn; return conn }}, l.Addr().String())
	defer c.Close()
	port := (<-dialed).LocalAddr().(*net.TCPAddr).Port
	for fd := range 1 << 16 { // The connection hides its socket.
		local, _ := unix.Getsockname(fd)
		if addr, ok := local.(*unix.SockaddrInet4); ok && addr.Port == port {
			if ms, err := unix.GetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT); err != nil || ms != 0 {
				t.Errorf("TCP_USER_TIMEOUT is %d ms (%v)", ms, err)
			}
			return
		}
	}
	t.Error("the lane's socket was not found")
}
