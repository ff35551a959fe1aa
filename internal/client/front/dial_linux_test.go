package front

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestACallerThatLeavesAFullListenQueueIsDropped(t *testing.T) {
	backend := listen()
	defer backend.Close()
	_ = must(backend.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) })
	filler := must(net.Dial("tcp", backend.Addr().String()))
	defer filler.Close()

	_, addr := startFront(t, backend.Addr().String(), nil)
	caller := must(net.Dial("tcp", addr))
	defer caller.Close()
	_, _ = io.WriteString(caller, emptyPost)
	_ = caller.(*net.TCPConn).CloseWrite()
	_ = caller.SetDeadline(time.Now().Add(patience))
	if _, err := io.ReadAll(caller); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the front kept the request for later")
	}
}

func TestACallersRoundTripToConnectCountsTowardItsCutoff(t *testing.T) {
	w := connect(t, holding(t, time.Hour, stuck), emptyPost, func(f *Front) {
		measure := f.roundTrip
		f.roundTrip = func(caller net.Conn) time.Duration { return measure(caller) * (time.Hour / time.Microsecond) }
	})
	w.expect(t, emptyPost)
	_, _ = io.WriteString(w.server, lightAnswer)
	if _, h, body := w.answer(t); body != "light" {
		t.Errorf("%v %q", h, body)
	}
}
