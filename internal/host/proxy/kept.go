package proxy

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// smallBody fits a socket's buffers, so a request can be written whole before its answer is read.
const smallBody = 64 << 10

// kept has the idle connections to a backend that serves nobody else. An idle one may hold a
// worker, so none is kept while a call on a new connection may be waiting for that.
type kept struct {
	allowed func() bool

	mu    sync.Mutex
	idle  []*keptConn
	fresh int // calls on new connections
}

type keptConn struct {
	net.Conn
	answers *bufio.Reader
}

// take returns an idle connection if one may be used. Otherwise it closes them all, and counts a call on a new one.
func (k *kept) take(reuse bool) *keptConn {
	k.mu.Lock()
	defer k.mu.Unlock()
	for len(k.idle) > 0 {
		c := k.idle[len(k.idle)-1]
		if k.idle = k.idle[:len(k.idle)-1]; reuse && conduit.IsSilent(c.Conn) {
			return c
		}
		_ = conduit.Release(c.Conn)
	}
	k.fresh++
	return nil
}

// end is that of a call. Its connection is nil unless that is fit for another.
func (k *kept) end(c *keptConn, fresh bool) {
	allowed := c != nil && k.allowed()
	k.mu.Lock()
	defer k.mu.Unlock()
	if fresh {
		k.fresh--
	}
	if allowed && k.fresh == 0 {
		k.idle = append(k.idle, c)
	} else if c != nil {
		_ = conduit.Release(c.Conn)
	}
}

// isOpen reports whether the backend has left an idle connection open, and so is there.
func (k *kept) isOpen() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.idle) > 0 && conduit.IsSilent(k.idle[0].Conn)
}

// exchangeKept is exchange with no goroutine, and mostly no new connection. In the idle class, each thread that
// a call wakes may wait milliseconds for a core. A call that crosses the close of its idle connection is sent again.
func (b *httpBackend) exchangeKept(r *http.Request) (answer, error) {
	if r.ContentLength < 0 || r.ContentLength > smallBody {
		b.kept.take(false)
		defer b.kept.end(nil, true)
		return b.exchangeOnce(r)
	}
	var request bytes.Buffer
	if b.address(r); r.ContentLength == 0 {
		r.Body = nil // Otherwise it would be taken to be of unknown length.
	}
	if err := r.Write(&request); err != nil {
		return answer{}, err
	}
	c := b.kept.take(true)
	if c != nil {
		if got, heard, err := b.send(c, false, r, request.Bytes()); heard || r.Context().Err() != nil {
			return got, err
		}
		b.kept.take(false)
	}
	conn, err := b.via.DialBackend(r.Context(), "tcp", b.addr)
	if err != nil {
		b.kept.end(nil, true)
		return answer{}, err
	}
	got, _, err := b.send(&keptConn{conn, bufio.NewReader(conn)}, true, r, request.Bytes())
	return got, err
}

// send makes one call on a connection, which it then keeps or closes. heard is whether any of an answer came.
func (b *httpBackend) send(c *keptConn, fresh bool, r *http.Request, request []byte) (got answer, heard bool, err error) {
	var resp *http.Response
	stop := context.AfterFunc(r.Context(), func() { _ = c.SetDeadline(time.Now()) })
	defer func() {
		if stop() && err == nil && !resp.Close && got.doubt == nil && c.answers.Buffered() == 0 {
			b.kept.end(c, fresh)
			return
		}
		_ = conduit.Release(c.Conn)
		b.kept.end(nil, fresh)
	}()
	_, _ = c.Write(request) // An early answer may have ended it, and says more.
	acknowledgeAtOnce(c.Conn)
	if _, err := c.answers.Peek(1); err != nil {
		return answer{}, false, err
	}
	for resp == nil || resp.StatusCode < http.StatusOK && resp.StatusCode != http.StatusSwitchingProtocols {
		if resp, err = http.ReadResponse(c.answers, r); err != nil {
			return answer{}, true, err
		}
	}
	sent, done := context.WithCancel(context.Background())
	done()
	got, err = b.read(sent, c.Conn, resp)
	return got, true, err
}
