package conduit

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/transport"
)

func TestADialThatMetAFullListenQueueAsksAgainSoon(t *testing.T) {
	backend := must(net.Listen("tcp", "127.0.0.1:0"))
	defer backend.Close()
	_ = must(backend.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) })
	filler := must(net.Dial("tcp", backend.Addr().String()))
	defer filler.Close()

	var r Redialer
	r.quickest.Store(1)
	// The kernel would ask again only after a second.
	ctx, cancel := context.WithTimeout(t.Context(), 950*time.Millisecond)
	defer cancel()
	conn, err := r.DialFor(ctx, transport.Config{}, backend.Addr().String(), filler, func() func() {
		accepted := must(backend.Accept())
		return func() { accepted.Close() }
	})
	if err != nil {
		t.Fatal(err)
	}
	conn.Close()
}
