package front

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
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
	// lostBackend is whether the last request ended its backend connection.
	lostBackend bool
	// calledOnce is set while its only request is one on a route.
	calledOnce bool
	left       atomic.Bool
}

func (v *visitor) serveHTTP1(fromCaller io.Reader, setup time.Duration) {
	h := &http1{visitor: v, in: bufio.NewReader(fromCaller), setup: setup}
	for h.awaitRequest() && h.serveRequest() {
		h.watching.Wait()
	}
	if h.calledOnce {
		h.backends.oneShot.Store(true)
	}
	h.left.Store(true)
	h.backends.drop(h)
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
	// An offer of HTTP/2, which Java's client makes with every request, is declined so that the request can have a plan.
	if upgrade := r.header.Get("Upgrade"); r.method == http.MethodConnect || upgrade != "" && !strings.EqualFold(upgrade, "h2c") {
		h.tunnel(r)
		return false
	}
	h.inHand.Add(1)
	defer h.inHand.Add(-1)
	x := &exchange{http1: h, request: r, call: h.newCall(r.method, r.host, r.target)}
	if h.requests++; x.call != nil {
		x.call.header, x.call.start = r.header, x.call.start.Add(-h.setup)
		h.backends.oneShot.CompareAndSwap(h.requests == 2, false)
	}
	x.serve()
	h.setup, h.answered, h.calledOnce = 0, time.Now(), h.requests == 1 && x.call != nil
	return !x.closing && x.upload.whole.Load() && errors.Is(x.ending, io.EOF)
}

// tunnel gives a caller that asks for another protocol a new backend connection, and copies bytes both ways.
// If the backend declines, the connection ends with its answer.
func (h *http1) tunnel(r *http1Message) {
	h.inHand.Add(1)
	defer h.inHand.Close()
	h.backends.drop(h)
	backend, err := h.backends.dial(h.ctx)
	if err != nil {
		h.complainOfBackend(err)
		h.caller.pass(err)
		return
	}
	defer backend.Close()
	defer context.AfterFunc(h.ctx, func() { backend.Close() })()
	granted := make(chan bool, 1)
	var up sync.WaitGroup
	defer up.Wait()
	up.Go(func() {
		_, _ = requestHead(r, h.Backend, isEbbHeader).WriteTo(backend)
		_, err := io.Copy(&untilGranted{to: backend, granted: granted}, h.in)
		conduit.PassEnd(backend.Conn, err == nil || errors.Is(err, io.ErrClosedPipe))
	})
	if grants(backend.in, r) {
		granted <- true
		_, err = io.Copy(h.caller, backend.in)
	} else {
		err = passDeclined(h.caller, backend.in, r.method)
		granted <- false
	}
	if err == nil {
		err = io.EOF
	}
	h.caller.passLast(err)
	h.inHand.Close()
}

// untilGranted passes on the bytes that a caller sends ahead of an upgrade's answer, since the backend may be waiting for
// them. What looks like another request waits for that answer, and is not sent if the upgrade is declined.
type untilGranted struct {
	to      io.Writer
	granted <-chan bool // nil once it has said yes
	recent  []byte
}

func (u *untilGranted) Write(p []byte) (int, error) {
	const mark = " HTTP/1."
	if u.granted != nil {
		u.recent = append(u.recent[max(0, len(u.recent)-len(mark)):], p...)
		if len(u.granted) > 0 || bytes.Contains(u.recent, []byte(mark)) {
			if !<-u.granted {
				return 0, io.ErrClosedPipe
			}
			u.granted = nil
		}
	}
	return u.to.Write(p)
}

// grants reports whether the next answer begins another protocol. It consumes nothing.
func grants(in *bufio.Reader, r *http1Message) bool {
	start, _ := in.Peek(len("HTTP/1.1 1"))
	return strings.HasSuffix(string(start), " 1") || r.method == http.MethodConnect && strings.HasSuffix(string(start), " 2")
}

func passDeclined(to io.Writer, in *bufio.Reader, method string) error {
	resp, err := http.ReadResponse(in, &http.Request{Method: method})
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	resp.Close = true
	resp.Header.Del("Connection")
	return resp.Write(to)
}
