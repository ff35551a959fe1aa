package front

import (
	"bufio"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/wire/upgrade"
)

// headTimeout is how long a request's head may take to arrive, once it has begun.
const headTimeout = time.Minute

const badRequest = "HTTP/1.1 400 Bad Request\r\nContent-Type: text/plain; charset=utf-8\r\nConnection: close\r\n\r\n400 Bad Request"

// http1 serves one caller's HTTP/1 connection, a request at a time.
type http1 struct {
	*visitor
	in       *bufio.Reader
	watching sync.WaitGroup // has in between one request's end and the next one's start
	requests int
	// setup is how long the caller took to connect, until its first request has counted that as its own.
	setup time.Duration
	// answered is when the last request ended, and pipelined whether the next had begun before its answer.
	answered  time.Time
	pipelined bool
	// joining is set from a dial until the connection is known to be one of a pool's: see pools.
	joining bool
	// calledOnce is set while its only request is one on a route, after which the caller could have stayed.
	calledOnce bool
}

func (v *visitor) serveHTTP1(setup time.Duration) {
	h := &http1{visitor: v, in: bufio.NewReader(v.caller), setup: setup}
	for begun := h.awaitRequest(); begun && h.serveRequest(); {
		h.idlers.during(v, func() { h.watching.Wait(); begun = h.awaitRequest() })
	}
	if h.calledOnce {
		h.backends.oneShot.Store(true)
	}
	h.backends.take(v).release()
	h.caller.pass(io.EOF)
	// A close with bytes unread would reset the connection, and could take the last answer with it.
	_ = h.caller.SetReadDeadline(time.Now().Add(2 * uploadGrace))
	h.watching.Wait()
	_, _ = io.Copy(io.Discard, h.caller)
}

// awaitRequest reports whether another request has begun. Old clients end a body with a line break.
func (h *http1) awaitRequest() bool {
	for {
		if next, err := h.in.Peek(1); err != nil || next[0] != '\r' && next[0] != '\n' {
			return err == nil
		}
		_, _ = h.in.Discard(1)
	}
}

// serveRequest reports whether the connection can take another.
func (h *http1) serveRequest() bool {
	_ = h.caller.SetReadDeadline(time.Now().Add(headTimeout))
	r, err := readRequest(h.in)
	if errors.Is(err, errMalformed) {
		_, _ = io.WriteString(h.caller, badRequest)
	}
	if _ = h.caller.SetReadDeadline(time.Time{}); err != nil {
		return false
	}
	if upgrade.Asked(r.method, r.header) { // A mere offer of HTTP/2 or TLS is declined, so that the request can have a plan.
		h.tunnel(r)
		return false
	}
	h.inHand.Add(1)
	defer h.inHand.Add(-1)
	x := &exchange{http1: h, request: r, call: h.newCall(r.method, r.host, r.target), began: time.Now().Add(-h.setup)}
	if h.requests++; x.call != nil {
		x.call.header, x.call.start = r.header, x.began
		h.backends.oneShot.CompareAndSwap(h.requests == 2, false)
	}
	x.serve()
	h.setup, h.answered, h.calledOnce = 0, time.Now(), h.requests == 1 && x.call != nil && !x.closing
	return !x.closing && x.upload.whole.Load() && errors.Is(x.ending, io.EOF)
}
