package conduit

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/transport"
)

// starved holds up a dial before it reaches the kernel, as a busy machine does.
type starved struct {
	context.Context
	until time.Time
}

func (s starved) Deadline() (time.Time, bool) {
	time.Sleep(time.Until(s.until))
	return s.Context.Deadline()
}

func TestASlowMachineDoesNotDropACallerThatHasClosedItsSendingHalf(t *testing.T) {
	t.Parallel()
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	far := must(net.Dial("tcp", l.Addr().String()))
	defer far.Close()
	caller := must(l.Accept())
	defer caller.Close()
	_ = far.(*net.TCPConn).CloseWrite()

	backend, err := DialFor(starved{t.Context(), time.Now().Add(5 * stalledDial)}, transport.Config{}, l.Addr().String(), caller, func() func() { return func() {} })
	if err != nil {
		t.Fatal(err)
	}
	backend.Close()
}
