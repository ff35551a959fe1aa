package proxy

import (
	"context"
	"log/slog"
	"net"
	"os"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/gate"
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
