package proxy

import (
	"context"
	"io"
	"log/slog"
	"net"
	"net/http/httptrace"
	"os"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/transport"
)

// restartWithAHungCall returns a proxy whose predecessor left a call in the backend, and the backend's end of that call.
func restartWithAHungCall(t *testing.T, backendCloses bool) (*Proxy, net.Conn) {
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer backend.Close()
	start := func() *Proxy {
		p, err := New(Config{
			Gate:    gate.Config{Pool: "model", Slots: 4, KeepFree: 2, Logger: slog.New(slog.DiscardHandler)},
			Backend: "http://" + backend.Addr().String(), Warmup: Warmup{Target: "/", Count: 1}, Timeout: time.Millisecond,
		})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = p.Close() })
		return p
	}
	first := start()
	_ = first.warmUp(context.Background())
	call, err := backend.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = call.Close() })
	_, err = call.Read(make([]byte, 1))
	for _ = first.Close(); err == nil; {
		_, err = call.Read(make([]byte, 1<<10))
	}
	if backendCloses {
		_ = call.Close()
	}
	second := start()
	second.inherit(os.DirFS("/"))
	return second, call
}

func TestACallThatHangsInMidAnswerIsFoundForsaken(t *testing.T) {
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer backend.Close()
	addr := backend.Addr().String()
	ctx, hangUp := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		trace := &httptrace.ClientTrace{GotFirstResponseByte: hangUp}
		ended <- newHTTPBackend(transport.Config{}, addr, "").warm(httptrace.WithClientTrace(ctx, trace), Warmup{Target: "/"})
	}()
	call, err := backend.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer call.Close()
	_, _ = call.Read(make([]byte, 1))
	_, _ = io.WriteString(call, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n[")
	if <-ended == nil {
		t.Fatal("half an answer passed")
	}
	_, _ = io.Copy(io.Discard, call)
	if left := forsaken(os.DirFS("/"), addr); len(left) != 1 {
		t.Errorf("found %v", left)
	}
}

func TestAHungCallKeepsItsSlotAcrossARestart(t *testing.T) {
	t.Parallel()
	p, call := restartWithAHungCall(t, false)
	if p.room() != 1 {
		t.Errorf("there is room for %d", p.room())
	}
	_ = call.Close()
	eventually(t, "the slot", func() bool { return p.room() == 2 })
}

// This test is expected to fail. It shows a limit that docs/proxy.md states, and is skipped while that stands.
func TestAHungCallWhoseBackendHangsUpKeepsItsSlotAcrossARestart(t *testing.T) {
	if p, _ := restartWithAHungCall(t, true); p.room() == 2 {
		t.Skip("expected to fail: nothing shows a handler that has outlived its connection")
	}
	t.Error("the limit is gone: make this an ordinary test, and change the documents")
}
