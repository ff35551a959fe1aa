package proxy

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// smallBody fits a socket's buffers, so a request can be written whole before its answer is read.
const smallBody = 64 << 10

// callConn is the connection of one call.
type callConn struct {
	net.Conn
	// wire is the same connection, as calls use it.
	wire    wire
	answers *bufio.Reader
}

// wire is what a call does with its connection.
type wire interface {
	io.ReadWriter
	isSilent() bool
	acknowledgeAtOnce()
}

// watched is a wire whose system calls Go's runtime knows of.
type watched struct{ net.Conn }

func (c watched) isSilent() bool     { return conduit.IsSilent(c.Conn) }
func (c watched) acknowledgeAtOnce() { acknowledgeAtOnce(c.Conn) }

func newCallConn(conn net.Conn) *callConn {
	s := unwatch(conn)
	return &callConn{conn, s, bufio.NewReader(s)}
}

func isSmall(r *http.Request) bool { return r.ContentLength >= 0 && r.ContentLength <= smallBody }

func (b *httpBackend) encode(r *http.Request) ([]byte, error) {
	var request bytes.Buffer
	if b.address(r); r.ContentLength == 0 {
		r.Body = nil // Otherwise it would be taken to be of unknown length.
	}
	err := r.Write(&request)
	return request.Bytes(), err
}

// send makes a call of a small request, with no goroutine: in the idle class, each thread that a call wakes may wait milliseconds for a core.
func (b *httpBackend) send(c *callConn, r *http.Request, request []byte) (_ answer, err error) {
	stop := context.AfterFunc(r.Context(), func() { _ = c.SetDeadline(time.Now()) })
	defer stop()
	_, _ = c.wire.Write(request) // An early answer may have ended it, and says more.
	c.wire.acknowledgeAtOnce()
	var resp *http.Response
	for resp == nil || resp.StatusCode < http.StatusOK && resp.StatusCode != http.StatusSwitchingProtocols {
		if resp, err = http.ReadResponse(c.answers, r); err != nil { //nolint:bodyclose // read does, and the others have no body
			return answer{}, err
		}
	}
	sent, done := context.WithCancel(context.Background())
	done()
	return b.read(sent, c.Conn, resp)
}
