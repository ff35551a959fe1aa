package proxy

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// This test is expected to fail: see journal/bugs/bug-held-call-outlives-keep-alive.md.
func TestTheConnectionOfAHeldHTTP2CallDoesNotLookIdle(t *testing.T) {
	t.Parallel()
	const getRoot = "\x82\x86\x84" // in HPACK
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer backend.Close()
	p, _ := hangingProxy(t, 0, func(cfg *Config) {
		cfg.Gate.Slots, cfg.Backend, cfg.Baseline, cfg.Timeout = 1, "http://"+backend.Addr().String(), "127.0.0.1:0", time.Hour
	})
	leave, _ := p.slots.Extra(t.Context())
	defer leave()
	caller, err := net.Dial("tcp", p.BaselineAddr())
	if err != nil {
		t.Fatal(err)
	}
	defer caller.Close()
	_, _ = io.WriteString(caller, http2.ClientPreface)
	_ = http2.NewFramer(caller, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte(getRoot), EndStream: true, EndHeaders: true})
	server, err := backend.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	if _, err := io.ReadFull(server, make([]byte, len(http2.ClientPreface))); err != nil {
		t.Fatal(err)
	}
	_ = server.SetReadDeadline(time.Now().Add(time.Second))
	_, err = http2.NewFramer(nil, server).ReadFrame()
	knownbug.Shows(t, err != nil, "a server acts on a stream's headers, so no part of the call can go ahead")
}
