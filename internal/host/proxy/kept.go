package proxy

import (
	"bufio"
	"bytes"
	"context"
	"io"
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
// worker, so none is kept while a call on a new connection may be waiting for that: see mayBeAwaited.
type kept struct {
	// allowed is a twin's word on whether to keep any. Two kept connections may lead to the same worker. So
	// without it one is kept only while the backend has no other call, and until keptFor after it was opened.
	allowed func() bool

	mu    sync.Mutex
	idle  []*keptConn
	calls int
	fresh int // calls on new connections
	// open counts those that have had an answer, idle or not. The backend has been seen to serve most at once.
	open, most int
}

type keptConn struct {
	net.Conn
	// wire is the same connection, as calls use it.
	wire    wire
	answers *bufio.Reader
	opened  time.Time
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
	return &keptConn{conn, s, bufio.NewReader(s), time.Now()}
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
	for k.calls++; len(k.idle) > 0; {
		c := k.idle[len(k.idle)-1]
		if k.idle = k.idle[:len(k.idle)-1]; reuse && c.wire.isSilent() {
			return c
		}
		k.most = 0 // One that the backend had closed may have been counted.
		k.release(c)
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
	if k.allowed == nil {
		left := keptFor - time.Since(c.opened)
		if allowed = k.calls == 0 && left > 0; allowed && fresh {
			time.AfterFunc(left, func() { k.retire(c) })
		}
	}
	if allowed && !k.mayBeAwaited() {
		k.idle = append(k.idle, c)
	} else {
		k.release(c)
	}
}

// retire closes a connection if it is idle. Otherwise the end of its call does.
func (k *kept) retire(c *keptConn) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if i := slices.Index(k.idle, c); i >= 0 {
		k.idle = slices.Delete(k.idle, i, i+1)
		k.release(c)
	}
}

// isOpen reports whether the backend has left an idle connection open, and so is there.
func (k *kept) isOpen() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return len(k.idle) > 0 && k.idle[0].wire.isSilent()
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
	got, _, err := b.send(newKeptConn(conn), true, r, request.Bytes())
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
	_, _ = c.wire.Write(request) // An early answer may have ended it, and says more.
	c.wire.acknowledgeAtOnce()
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
