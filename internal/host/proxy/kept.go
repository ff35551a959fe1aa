package proxy

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// smallBody fits a socket's buffers, so a request can be written whole before its answer is read.
const smallBody = 64 << 10

// keptFor bounds how long a replica's connection keeps a worker from others, such as the kubelet, which allows its probes a second.
const keptFor = 500 * time.Millisecond

// kept has the idle connections to a backend that serves no baseline. An idle one may hold a
// worker, so none is kept while a call on a new connection may be waiting for that.
type kept struct {
	// allowed is a twin's word on whether to keep any. Two kept connections may lead to the same worker. So
	// without it one is kept only while the backend has no other call, and until keptFor after it was opened.
	allowed func() bool

	mu    sync.Mutex
	idle  []*keptConn
	calls int
	fresh int // calls on new connections
}

type keptConn struct {
	net.Conn
	answers *bufio.Reader
	opened  time.Time
}

// take returns an idle connection if one may be used. Otherwise it closes them all, and counts a call on a new one.
func (k *kept) take(reuse bool) *keptConn {
	k.mu.Lock()
	defer k.mu.Unlock()
	for k.calls++; len(k.idle) > 0; {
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
	allowed := c != nil && k.allowed != nil && k.allowed()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.calls--; fresh {
		k.fresh--
	}
	if c == nil {
		return
	}
	if k.allowed == nil {
		left := keptFor - time.Since(c.opened)
		if allowed = k.calls == 0 && left > 0; allowed && fresh {
			time.AfterFunc(left, func() { k.retire(c) })
		}
	}
	if allowed && k.fresh == 0 {
		k.idle = append(k.idle, c)
	} else {
		_ = conduit.Release(c.Conn)
	}
}

// retire closes a connection if it is idle. Otherwise the end of its call does.
func (k *kept) retire(c *keptConn) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if i := slices.Index(k.idle, c); i >= 0 {
		k.idle = slices.Delete(k.idle, i, i+1)
		_ = conduit.Release(c.Conn)
	}
}

// isOpen reports whether the backend has left an idle connection open, and so is there.
func (k *kept) isOpen() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.idle) > 0 && conduit.IsSilent(k.idle[0].Conn)
}

// exchangeKept is exchange with no goroutine, and mostly no new connection, which costs a Python server about half a millisecond.
// In the idle class, each thread that a call wakes may wait milliseconds for a core. A call that crosses the close of its idle connection is sent again.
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
	got, _, err := b.send(&keptConn{conn, bufio.NewReader(conn), time.Now()}, true, r, request.Bytes())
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
		if err == nil { // As in exchangeOnce.
			_ = conduit.Release(c.Conn)
		}
		_ = c.Close()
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
