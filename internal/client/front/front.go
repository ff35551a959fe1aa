// Package front is the SDK as a sidecar, for a front end that is not written in Go.
//
// Every request goes on to baseline's backend as it comes. One on a route is also given to ebb.Do, and
// baseline's answer is held for Do's verdict. Each caller's connection has one of its own to the backend.
// Over HTTP/1 they are joined message by message, so either may end before the other, and over HTTP/2 frame by frame.
package front

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/lanternfeed/ebb"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/conduit"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/transport"
)

const (
	complainEvery = 10 * time.Second
	longestLull   = 10 * time.Second
)

// Config describes one front.
type Config struct {
	// Backend is baseline's HOST:PORT.
	Backend string
	// Transport says whether the backend may be off loopback, and whose certificates still count.
	Transport transport.Config
	Routes    Routes
	Client    *ebb.Client
	Logger    *slog.Logger
}

// Front serves callers' connections.
type Front struct {
	Config
	// draining ends when callers should take their connections elsewhere.
	draining context.Context
	drain    context.CancelFunc
	// lastCall ends when a drain has gone quiet, so that those who came during it are told too.
	lastCall     context.Context
	makeLastCall context.CancelFunc
	drainEnd     atomic.Pointer[time.Time] // nil until a drain has a limit
	lateHTTP2    atomic.Int64              // open HTTP/2 connections that were made during the drain
	load         busy.Load
	// lull is how long a busy HTTP/2 caller that should leave is given to become idle.
	lull atomic.Int64
	// silentFor is how long an idle one that replies to no ping is given to call again, and awaited counts those.
	silentFor time.Duration
	awaited   atomic.Int64
	// grantWithin is how long a request waits for the answer to an upgrade ahead of it.
	grantWithin time.Duration
	roundTrip   func(caller net.Conn) time.Duration
	backends    backends
	pools       pools
	idlers      idlers
	visitors    sync.Map // those that have spoken, as keys
	acceptor    lanewire.Acceptor
	ctx         context.Context
	cancel      context.CancelFunc

	unreachable, untrusted, badHeader rate.Sometimes
}

// New returns a Front that is yet to Serve.
func New(cfg Config) *Front {
	f := &Front{Config: cfg, roundTrip: conduit.RoundTrip}
	f.backends = backends{addr: cfg.Backend, connect: (*visitor).connectTo, idle: map[*visitor]*backendConn{}}
	f.idlers = idlers{backends: &f.backends, limit: int(min(transport.OpenFiles()/4, mostOrphans))}
	f.silentFor, f.grantWithin = keepAlive, slowGrant
	f.lull.Store(int64(longestLull))
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.draining, f.drain = context.WithCancel(context.Background())
	f.lastCall, f.makeLastCall = context.WithCancel(context.Background())
	f.unreachable.Interval, f.untrusted.Interval, f.badHeader.Interval = complainEvery, complainEvery, complainEvery
	return f
}

// Serve takes connections until l or the Front is closed.
func (f *Front) Serve(l net.Listener) { f.acceptor.Serve(l, f.serve) }

// Close closes the listeners, and breaks off the connections that are left. See Drain.
func (f *Front) Close() {
	for key := range f.visitors.Range {
		v := key.(*visitor)
		v.breakOff(v.caller)
	}
	f.cancel()
	f.acceptor.Close()
}

// visitor is a caller's connection.
type visitor struct {
	*Front
	caller *end
	// trusted says whether the caller's Ebb headers count.
	trusted bool
	// certified ends when the caller's certificate, if it has one, expires or loses its CA.
	certified context.Context
	// leave is closed when the caller should reconnect: then, or in a drain.
	leave  <-chan struct{}
	inHand busy.Share
}

// breakOff closes a connection, with a reset if a clean close could pass for the end of a request or an answer.
func (v *visitor) breakOff(e *end) {
	conduit.PassEnd(e.Conn, !v.inHand.Any())
	e.Close()
}

// pair is a caller's HTTP/2 connection, and the one to the backend that belongs to it.
type pair struct {
	*visitor
	backend *end
	// silent is closed when the backend will say no more.
	silent chan struct{}
	// wanted ends with the caller's side of the connection, and its plans with it.
	wanted context.Context
	hangUp context.CancelFunc
}

func (f *Front) serve(caller net.Conn) {
	asked := time.Now().Add(-f.roundTrip(caller))
	if transport.Check(caller) != nil {
		return
	}
	handshake := time.Since(asked)
	v := &visitor{Front: f, caller: &end{Conn: caller}, trusted: isTrusted(caller)}
	v.certified = context.Background()
	if secure, ok := caller.(*tls.Conn); ok {
		var cancel context.CancelFunc
		v.certified, cancel = context.WithDeadline(v.certified, secure.ConnectionState().PeerCertificates[0].NotAfter)
		defer cancel()
		defer f.Transport.OnLapse(caller, cancel)()
	}
	leaving, sendAway := context.WithCancel(v.certified)
	defer sendAway()
	late := f.draining.Err() != nil
	if v.leave = leaving.Done(); late {
		defer f.afterStay(sendAway)()
	} else {
		defer context.AfterFunc(f.draining, sendAway)()
	}
	// Until the caller has spoken, a connection would only tie up one of the backend's workers.
	const h2Start = "PRI "
	start := make([]byte, len(h2Start))
	var n int
	if f.idlers.during(v, func() { n, _ = io.ReadFull(caller, start) }); n == 0 {
		return
	}
	v.caller.ahead = start[:n]
	conduit.ResetUnlessEnded(caller)
	v.inHand.Of = &f.load
	defer v.inHand.Close()
	f.visitors.Store(v, nil)
	defer f.visitors.Delete(v)
	if string(start) != h2Start {
		v.serveHTTP1(handshake)
		return
	}
	if late {
		f.lateHTTP2.Add(1)
		defer f.lateHTTP2.Add(-1)
	}
	(&pair{visitor: v, silent: make(chan struct{})}).serve()
}

// serve dials the backend, and carries what the caller sends.
func (p *pair) serve() {
	p.wanted, p.hangUp = context.WithCancel(context.Background())
	defer p.hangUp()
	backend, err := p.backends.dial(p.visitor)
	if err != nil {
		p.caller.passLast(err)
		return
	}
	defer backend.Close()
	p.backend, p.caller.other = backend, backend.Conn
	defer context.AfterFunc(p.ctx, func() { p.breakOff(p.backend) })()
	p.serveHTTP2(p.caller)
}

func isLoopback(caller net.Conn) bool {
	addr, ok := caller.RemoteAddr().(*net.TCPAddr)
	return ok && addr.IP.IsLoopback()
}

func isTrusted(caller net.Conn) bool {
	_, secure := caller.(*tls.Conn)
	return isLoopback(caller) || secure && transport.Check(caller, transport.Client) == nil
}

// readerFunc is a Read method.
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func buffered(read readerFunc) *bufio.Reader { return bufio.NewReaderSize(read, bufferSize) }
