package conduit

import (
	"fmt"
	"net"
	"syscall"
	"testing"
)

func TestACallerThatLeavesAFullListenQueueIsNotRunLater(t *testing.T) {
	backend := must(net.Listen("tcp", "127.0.0.1:0"))
	defer backend.Close()
	_ = must(backend.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) })
	filler := must(net.Dial("tcp", backend.Addr().String()))
	defer filler.Close()

	c, l := start(t, backend.Addr().String())
	caller := must(net.Dial("tcp", l.Addr().String()))
	fmt.Fprint(caller, get)
	eventually(t, "the waiting call to count", func() bool { return c.calls.Working() == 1 })
	_ = caller.Close()
	eventually(t, "the dial to be given up", func() bool { return c.calls.Open() == 0 })
}
