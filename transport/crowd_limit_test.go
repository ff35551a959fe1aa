package transport

import (
	"errors"
	"net"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
)

func TestAPortKeepsConnectionsUpToTheLimitHoweverManyFilesAreAllowed(t *testing.T) {
	slowtest.Sweep(t)
	const limit = 16384
	if OpenFiles() < limit+1000 {
		t.Skip("this process may not open that many files")
	}
	l, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	port := newCrowd(l, 1<<30)
	defer port.Close()
	var accepted []net.Conn
	for range limit + 1 {
		caller, err := net.DialTCP("tcp", nil, l.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		conn, err := port.Accept()
		// A reset gives back the caller's file and port at once.
		if err := errors.Join(err, caller.SetLinger(0), caller.Close()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = conn.Close() })
		accepted = append(accepted, conn)
	}
	for i, conn := range accepted {
		if closed := errors.Is(conn.SetDeadline(time.Time{}), net.ErrClosed); closed != (i == 0) {
			t.Fatalf("connection %d: closed is %v", i, closed)
		}
	}
}
