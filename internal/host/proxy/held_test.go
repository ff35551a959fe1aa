package proxy

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// holdHTTP2 returns the two ends of a connection whose stream 3 waits for a slot.
func holdHTTP2(t *testing.T) (caller, server net.Conn) {
	const getRoot = "\x82\x86\x84" // in HPACK
	backend, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { backend.Close() })
	p, _ := hangingProxy(t, 0, func(cfg *Config) {
		cfg.Gate.Slots, cfg.Backend, cfg.Baseline, cfg.Timeout = 1, "http://"+backend.Addr().String(), "127.0.0.1:0", time.Hour
	})
	leave, _ := p.slots.Extra(t.Context())
	t.Cleanup(leave)
	caller, err = net.Dial("tcp", p.BaselineAddr())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { caller.Close() })
	opening := bytes.NewBufferString(http2.ClientPreface) // In one write, so that the preface is passed on only once the call is held.
	_ = http2.NewFramer(opening, nil).WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: []byte(getRoot), EndStream: true, EndHeaders: true})
	_, _ = opening.WriteTo(caller)
	server, err = backend.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	if _, err := io.ReadFull(server, make([]byte, len(http2.ClientPreface))); err != nil {
		t.Fatal(err)
	}
	return caller, server
}

func TestAHeldHTTP2CallWhoseBackendClosesIsLeftForItsCallerToRepeat(t *testing.T) {
	t.Parallel()
	caller, server := holdHTTP2(t)
	_ = http2.NewFramer(server, nil).WriteSettings()
	_ = server.(*net.TCPConn).CloseWrite()
	in := http2.NewFramer(nil, caller)
	_, _ = in.ReadFrame()
	frame, err := in.ReadFrame()
	if away, ok := frame.(*http2.GoAwayFrame); !ok || away.LastStreamID != 1 || away.ErrCode != http2.ErrCodeNo {
		t.Errorf("the caller got %v: %v", frame, err)
	}
	caller.Close()
	if got, _ := io.ReadAll(server); len(got) > 0 {
		t.Errorf("the backend got %q of a call that will be repeated", got)
	}
}

// This test is expected to fail: see journal/bugs/bug-held-call-outlives-keep-alive.md.
func TestTheConnectionOfAHeldHTTP2CallDoesNotLookIdle(t *testing.T) {
	t.Parallel()
	_, server := holdHTTP2(t)
	_ = server.SetReadDeadline(time.Now().Add(time.Second))
	_, err := http2.NewFramer(nil, server).ReadFrame()
	knownbug.Shows(t, err != nil, "a server acts on a stream's headers, so no part of the call can go ahead")
}
