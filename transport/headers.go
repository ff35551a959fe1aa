package transport

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/net/http2"
)

// timedHeaders closes a connection whose caller takes too long over a block of HTTP/2 headers, as
// neither net/http nor gRPC does. It leaves any other protocol alone.
type timedHeaders struct {
	net.Conn
	limit time.Duration
	timer *time.Timer // set within a block

	preface string // what is still to come of it
	foreign bool
	header  []byte // of the current frame, so far
	payload int    // what is still to come of it
}

func (c Config) timeHeaders(conn net.Conn) *timedHeaders {
	return &timedHeaders{Conn: conn, limit: cmp.Or(c.haste, handshakeTimeout), preface: http2.ClientPreface}
}

func (t *timedHeaders) Read(p []byte) (int, error) {
	n, err := t.Conn.Read(p)
	for rest := p[:n]; len(rest) > 0 && !t.foreign; {
		rest = rest[t.follow(rest):]
	}
	return n, err
}

// follow takes bytes up to the end of the preface, a frame's header or its payload, and returns how many.
func (t *timedHeaders) follow(p []byte) (n int) {
	const headerSize = 9
	if t.preface != "" {
		n = min(len(p), len(t.preface))
		t.foreign, t.preface = string(p[:n]) != t.preface[:n], t.preface[n:]
		return n
	}
	if len(t.header) == headerSize {
		n = min(len(p), t.payload)
		t.payload -= n
	} else {
		n = min(len(p), headerSize-len(t.header))
		if t.header = append(t.header, p[:n]...); len(t.header) < headerSize {
			return n
		}
		t.payload = int(t.header[0])<<16 | int(t.header[1])<<8 | int(t.header[2])
		if http2.FrameType(t.header[3]) == http2.FrameHeaders && t.timer == nil {
			t.timer = time.AfterFunc(t.limit, func() { _ = t.Close() })
		}
	}
	if t.payload > 0 {
		return n
	}
	// Within a block, the server takes no frame but a CONTINUATION, which has the same flag.
	if t.timer != nil && http2.Flags(t.header[4]).Has(http2.FlagHeadersEndHeaders) {
		t.timer.Stop()
		t.timer = nil
	}
	t.header = t.header[:0]
	return n
}
