package front

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

// headTimeout is how long a request's head may take to arrive, once it has begun.
const headTimeout = time.Minute

// http1 serves one caller's HTTP/1 connection, a request at a time.
type http1 struct {
	*visitor
	conn *callerConn
	// setup is how long the caller took to connect, until its first request has counted that as its own.
	setup time.Duration
	// answered is when the last request ended, and pipelined whether the next had begun before its answer.
	answered  time.Time
	pipelined bool
	claim     claim
}

func (v *visitor) serveHTTP1(fromCaller io.Reader, setup time.Duration) {
	h := &http1{visitor: v, conn: newCallerConn(v.caller, fromCaller), setup: setup, answered: time.Now()}
	defer v.backends.left(&h.claim)
	server := &http.Server{
		Handler: h, Protocols: new(http.Protocols), ReadHeaderTimeout: headTimeout, DisableGeneralOptionsHandler: true,
		ErrorLog: slog.NewLogLogger(v.Logger.Handler(), slog.LevelWarn),
	}
	server.Protocols.SetHTTP1(true)
	_ = server.Serve(&soleListener{conn: h.conn}) // It ends with the connection.
}

func (h *http1) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	h.conn.beginBody(r.ContentLength)
	defer h.conn.beginHead()
	dropInvented(r.Header, *h.conn.head.Swap(new([]byte)))
	// An offer of HTTP/2, which Java's client makes with every request, is declined so that the request can have a plan.
	if upgrade := r.Header.Get("Upgrade"); r.Method == http.MethodConnect || upgrade != "" && !strings.EqualFold(upgrade, "h2c") {
		h.tunnel(w, r)
		return
	}
	h.inHand.Add(1)
	defer h.inHand.Add(-1)
	x := &exchange{http1: h, w: w, control: http.NewResponseController(w), call: h.newCall(r.Method, r.Host, r.URL)}
	_ = x.control.EnableFullDuplex()
	if x.call != nil {
		x.call.header, x.call.start = r.Header, x.call.start.Add(-h.setup)
	}
	x.upload = newUpload(r, x.call, requestHead(r, h.Backend, isForFront))
	h.backends.asked(&h.claim, x.call != nil)
	x.serve(r.Context())
	h.setup, h.answered = 0, time.Now()
}

// tunnel gives a caller that asks for another protocol a backend connection of its own, and copies bytes both ways.
// If the backend declines, the connection ends with its answer.
func (h *http1) tunnel(w http.ResponseWriter, r *http.Request) {
	caller, early, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	defer caller.Close()
	h.conn.beginBody(math.MaxInt64)
	h.inHand.Add(1)
	defer h.inHand.Close()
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
		_, _ = backend.Write(requestHead(r, h.Backend, isEbbHeader))
		_, err := io.Copy(&untilGranted{to: backend, granted: granted}, early.Reader)
		conduit.PassEnd(backend.Conn, err == nil || errors.Is(err, io.ErrClosedPipe))
	})
	if grants(backend.in, r) {
		granted <- true
		_, err = io.Copy(caller, backend.in)
	} else {
		err = passDeclined(caller, backend.in, r)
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
func grants(in *bufio.Reader, r *http.Request) bool {
	start, _ := in.Peek(len("HTTP/1.1 1"))
	return strings.HasSuffix(string(start), " 1") || r.Method == http.MethodConnect && strings.HasSuffix(string(start), " 2")
}

func passDeclined(to io.Writer, in *bufio.Reader, r *http.Request) error {
	resp, err := http.ReadResponse(in, r)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	resp.Close = true
	resp.Header.Del("Connection")
	return resp.Write(to)
}
