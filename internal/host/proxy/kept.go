package proxy

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// smallBody fits a socket's buffers, so a request can be written whole before its answer is read.
const smallBody = 64 << 10

// kept has the idle connections to a twin's copy. An idle one may hold a
// worker, so none is kept while a call on a new connection may be waiting for that: see mayBeAwaited.
type kept struct {
	allowed func() bool

	mu    sync.Mutex
	idle  []*keptConn
	fresh int // calls on new connections
	// open counts those that have had an answer, idle or not. The backend has been seen to serve most at once.
	open, most int
	// strays is set for good once the backend has sent what no call asked for. The next such answer could pass for a call's own.
	strays bool
}

type keptConn struct {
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

func newKeptConn(conn net.Conn) *keptConn {
	s := unwatch(conn)
	return &keptConn{conn, s, bufio.NewReader(s)}
}

// hasMore tells a connection that is not silent because of stray bytes from one that has been closed.
func (c *keptConn) hasMore() bool {
	_ = c.SetReadDeadline(time.Now().Add(time.Second)) // Neither has to be waited for, unless there was only one byte.
	_, err := c.answers.Peek(1)
	return err == nil
}

func (k *kept) mayBeAwaited() bool { return k.fresh > 0 && k.open+k.fresh > k.most }

func (k *kept) release(c *keptConn) {
	k.open--
	_ = conduit.Release(c.Conn)
}

// take returns an idle connection if one may be used. Otherwise it closes them all, and counts a call on a new one.
func (k *kept) take(reuse bool) *keptConn {
	k.mu.Lock()
	defer k.mu.Unlock()
	for len(k.idle) > 0 {
		c := k.idle[len(k.idle)-1]
		if k.idle = k.idle[:len(k.idle)-1]; reuse && !k.strays && c.wire.isSilent() {
			return c
		}
		k.strays = k.strays || reuse && c.hasMore()
		k.most = 0 // One that the backend had closed may have been counted.
		k.release(c)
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
	if c == nil && !fresh {
		k.open, k.most = k.open-1, 0
		for ; len(k.idle) > 0 && k.mayBeAwaited(); k.idle = k.idle[1:] {
			k.release(k.idle[0])
		}
	}
	if c == nil {
		return
	}
	if fresh {
		k.open, k.most = k.open+1, max(k.most, k.open+1)
	}
	if allowed && !k.strays && !k.mayBeAwaited() {
		k.idle = append(k.idle, c)
	} else {
		k.release(c)
	}
}

// isOpen reports whether the backend has left an idle connection open, and so is there.
func (k *kept) isOpen() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.idle) > 0 && k.idle[0].wire.isSilent()
}

// exchangeKept is exchange with no goroutine, and mostly no new connection. In the idle class, each thread that a call
// wakes may wait milliseconds for a core. A call that crosses the close of its idle connection is sent again, if it still has time.
func (b *httpBackend) exchangeKept(r *http.Request) (answer, error) {
	if !isSmall(r) {
		b.kept.take(false)
		defer b.kept.end(nil, true)
		return b.exchangeOnce(r)
	}
	request, err := b.encode(r)
	if err != nil {
		return answer{}, err
	}
	c := b.kept.take(true)
	if c != nil {
		got, heard, err := b.sendKept(c, false, r, request)
		if job, isJob := extra.From(r.Context()); heard || r.Context().Err() != nil || isJob && mono.Now() >= job.FinishBy {
			return got, err
		}
		b.kept.take(false)
	}
	conn, err := b.via.DialBackend(r.Context(), "tcp", b.addr)
	if err != nil {
		b.kept.end(nil, true)
		return answer{}, err
	}
	got, _, err := b.sendKept(newKeptConn(conn), true, r, request)
	return got, err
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

// sendKept makes one call on a connection, which it then keeps or closes. heard is whether any of an answer came.
func (b *httpBackend) sendKept(c *keptConn, fresh bool, r *http.Request, request []byte) (got answer, heard bool, err error) {
	got, heard, fit, err := b.send(c, r, request)
	if fit {
		b.kept.end(c, fresh)
		return got, heard, err
	}
	if err == nil { // As in exchangeOnce.
		_ = conduit.Release(c.Conn)
	}
	_ = c.Close()
	b.kept.end(nil, fresh)
	return got, heard, err
}

// send makes a call of a small request. fit is whether its connection could take another.
func (b *httpBackend) send(c *keptConn, r *http.Request, request []byte) (got answer, heard, fit bool, err error) {
	stop := context.AfterFunc(r.Context(), func() { _ = c.SetDeadline(time.Now()) })
	defer stop()
	_, _ = c.wire.Write(request) // An early answer may have ended it, and says more.
	c.wire.acknowledgeAtOnce()
	if _, err := c.answers.Peek(1); err != nil {
		return answer{}, false, false, err
	}
	var resp *http.Response
	for resp == nil || resp.StatusCode < http.StatusOK && resp.StatusCode != http.StatusSwitchingProtocols {
		if resp, err = http.ReadResponse(c.answers, r); err != nil { //nolint:bodyclose // read does, and the others have no body
			return answer{}, true, false, err
		}
	}
	sent, done := context.WithCancel(context.Background())
	done()
	got, err = b.read(sent, c.Conn, resp)
	return got, true, stop() && err == nil && !resp.Close && got.doubt == nil && c.answers.Buffered() == 0, err
}
