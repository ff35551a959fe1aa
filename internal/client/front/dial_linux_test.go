package front

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"
)

// fullQueue is a backend whose listen queue takes no more.
func fullQueue(t *testing.T) string {
	backend := listen()
	_ = must(backend.(*net.TCPListener).SyscallConn()).Control(func(fd uintptr) { _ = syscall.Listen(int(fd), 0) })
	filler := must(net.Dial("tcp", backend.Addr().String()))
	t.Cleanup(func() { filler.Close(); backend.Close() })
	return backend.Addr().String()
}

func TestACallerThatLeavesAFullListenQueueIsDropped(t *testing.T) {
	for name, request := range map[string]string{
		"empty": emptyPost, "large": postOf("/predict", 16000), "upgrade": askUpgrade,
		"chunked": "POST /predict HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, addr := startFront(t, fullQueue(t), nil)
			w := caller(t, addr).send(request)
			_ = w.caller.(*net.TCPConn).CloseWrite()
			if _, err := io.ReadAll(w.caller); errors.Is(err, os.ErrDeadlineExceeded) {
				t.Error("the front kept the request for later")
			}
		})
	}
}

func TestAFrontClosesWhileItsDialsStall(t *testing.T) {
	f, addr := startFront(t, fullQueue(t), nil)
	caller(t, addr).send(postOf("/predict", 16000))
	eventually(t, "a request in hand", func() (inHand bool) {
		for v := range f.visitors.Range {
			inHand = v.(*visitor).inHand.Any()
		}
		return inHand
	})
	closed := make(chan struct{})
	go func() { f.Close(); close(closed) }()
	eventually(t, "the front's end", func() bool { return isClosed(closed) })
}

func TestAnUploadThatWasAnsweredEarlyArrivesWholeAfterItsCallerHasLeft(t *testing.T) {
	const size = 300_000
	for name, answer := range map[string]string{
		"sized": "Content-Length: 0\r\n\r\n", "closing": "Connection: close\r\nContent-Length: 0\r\n\r\n", "chunked": "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	} {
		head, body, _ := strings.Cut(postOf("/batches", size), "x")
		w := connect(t, nil, head+"x")
		w.expect(t, head)
		_, _ = io.WriteString(w.server, "HTTP/1.1 202 Accepted\r\n"+answer)
		w.send(body).answer(t)
		w.caller.Close()
		awaitNoCallers(t, w.front)
		if got, err := io.Copy(io.Discard, w.server); got != size || err != nil {
			t.Errorf("after a %s answer the backend got %d bytes: %v", name, got, err)
		}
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

func TestAConnectionThatAHoldGivesUpKeepsNoPort(t *testing.T) {
	backend := listen()
	defer backend.Close()
	f, addr := startFront(t, backend.Addr().String(), holding(t, time.Hour, stuck))
	var pool [2]wire
	for i := range pool {
		pool[i] = caller(t, addr).send(emptyPost)
		pool[i].server = must(backend.Accept())
		t.Cleanup(func() { pool[i].server.Close() })
		pool[i].expect(t, emptyPost)
		_, _ = io.WriteString(pool[i].server, lightAnswer)
		awaitHolds(t, f, 1)
	}
	// After a plain close, which leaves the port waiting, the backend's end would still be connected.
	eventually(t, "a reset", func() (reset bool) {
		_ = must(pool[0].server.(*net.TCPConn).SyscallConn()).Control(func(fd uintptr) {
			_, err := syscall.Getpeername(int(fd))
			reset = errors.Is(err, syscall.ENOTCONN)
		})
		return reset
	})
}
