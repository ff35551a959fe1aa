// Package front is the SDK as a sidecar, for a front end that is not written in Go.
//
// Each caller's connection is paired with one to baseline's backend, and what either sends goes on
// to the other as it comes. So the two settle connection limits, retries, cancellation and closing
// between themselves, as they did before. The front only reads along. A request on a route is also
// given to ebb.Do, and baseline's answer waits for Do's verdict.
package front

import (
	"bufio"
	"bytes"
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
	"github.com/lanternfeed/ebb/internal/host/conduit"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/transport"
)

const (
	bufferSize    = 16 << 10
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
	load         load
	// lull is how long a busy HTTP/2 caller that should leave is given to become idle.
	lull atomic.Int64
	// silentFor is how long an idle one that replies to no ping is given to call again, and awaited counts those.
	silentFor time.Duration
	awaited   atomic.Int64
	// A hold of an HTTP/1 answer keeps the backend's connection for briefHold, and until longHold if churn allows.
	briefHold, longHold time.Duration
	churn               churn
	reconnects          reconnects
	abrupt              abrupt
	roundTrip           func(caller net.Conn) time.Duration
	dialer              conduit.Redialer
	pairs               sync.Map // those that are connected, as keys
	acceptor            lanewire.Acceptor
	ctx                 context.Context
	cancel              context.CancelFunc

	unreachable, untrusted, badHeader, resting rate.Sometimes
}

// New returns a Front that is yet to Serve.
func New(cfg Config) *Front {
	f := &Front{Config: cfg, briefHold: briefHold, longHold: longHold, reconnects: reconnects{routes: map[*route]*routePace{}}, abrupt: abrupt{within: endWait, inARow: map[int]int{}}}
	f.churn.settle, f.roundTrip = settleTime, conduit.RoundTrip
	f.silentFor = keepAlive
	f.lull.Store(int64(longestLull))
	f.ctx, f.cancel = context.WithCancel(context.Background())
	f.draining, f.drain = context.WithCancel(context.Background())
	f.lastCall, f.makeLastCall = context.WithCancel(context.Background())
	f.unreachable.Interval, f.untrusted.Interval, f.badHeader.Interval = complainEvery, complainEvery, complainEvery
	f.resting.Interval = time.Minute
	return f
}

// Serve takes connections until l or the Front is closed.
func (f *Front) Serve(l net.Listener) { f.acceptor.Serve(l, f.serve) }

// Close closes the listeners, and breaks off the connections that are left. See Drain.
func (f *Front) Close() {
	f.cancel()
	for key := range f.pairs.Range {
		p := key.(*pair)
		ending := io.EOF
		if p.inHand.any() { // A close could pass for the end of an answer.
			ending = net.ErrClosed
		}
		p.caller.pass(ending)
		p.backend.pass(ending)
		p.caller.Close()
		p.backend.Close()
	}
	f.acceptor.Close()
}

// visitor is a caller's connection.
type visitor struct {
	caller *end
	// trusted says whether the caller's Ebb headers count.
	trusted bool
	// certified ends when the caller's certificate, if it has one, expires or loses its CA.
	certified context.Context
	// leave is closed when the caller should reconnect: then, or in a drain.
	leave <-chan struct{}
}

// pair is a caller's connection, and the one to the backend that belongs to it.
type pair struct {
	*Front
	visitor
	backend *end
	// silent is closed when the backend will say no more.
	silent chan struct{}
	inHand share
	// setup is how long the handshakes and the dial took, until the first HTTP/1 request has counted it as its own.
	setup time.Duration
	// taken is set once churn has been told that a hold closed the connection, which is before its caller can reconnect.
	taken bool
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
	v := visitor{caller: &end{Conn: caller, socket: quickly(caller)}, trusted: isTrusted(caller)}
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
	n, _ := io.ReadFull(caller, start)
	if n == 0 {
		return
	}
	ahead, h2 := start[:n], string(start) == h2Start
	if late && h2 {
		f.lateHTTP2.Add(1)
		defer f.lateHTTP2.Add(-1)
	}
	for pipelined := false; len(ahead) > 0; pipelined, handshake = true, 0 {
		p := &pair{Front: f, visitor: v, setup: handshake, silent: make(chan struct{})}
		ahead = p.serve(ahead, h2, pipelined)
	}
}

// serve dials the backend, and carries what the caller sends, from the bytes that have been read ahead.
// It returns those of a request that was pipelined behind a hold which had closed the connection.
func (p *pair) serve(ahead []byte, h2, pipelined bool) (stranded []byte) {
	p.wanted, p.hangUp = context.WithCancel(context.Background())
	defer p.hangUp()
	p.inHand.of = &p.load
	defer p.inHand.close()
	caller, spoke := p.caller.Conn, time.Now()
	reconnect := false
	if !h2 {
		reconnect = p.churn.opened(spoke)
		defer func() {
			if !p.taken {
				p.churn.ended(time.Now(), spoke)
			}
		}()
	}
	dialed, err := p.dialer.DialFor(p.ctx, p.Transport, p.Backend, caller, func() func() {
		p.inHand.add(1)
		return func() { p.inHand.add(-1) }
	})
	if err != nil {
		p.unreachable.Do(func() { p.Logger.Warn("baseline's backend cannot be reached", "error", err) })
		p.caller.passLast(err)
		return nil
	}
	backend := dialed.Conn
	defer backend.Close()
	p.setup += time.Since(spoke)
	conduit.ResetUnlessEnded(caller)
	conduit.ResetUnlessEnded(backend)
	p.backend = &end{Conn: backend, socket: quickly(backend)}
	p.caller.other = backend
	p.pairs.Store(p, nil)
	defer p.pairs.Delete(p)
	unread := bytes.NewBuffer(append(ahead, dialed.Ahead...))
	fromCaller := io.MultiReader(unread, p.caller)
	if h2 {
		p.serveHTTP2(fromCaller)
		return nil
	}
	p.backend.other = caller // It may read nothing until its upload has been taken.
	if stranded = p.serveHTTP1(fromCaller, arrivalOf(reconnect, dialed.Queued), pipelined); stranded == nil {
		return nil
	}
	return append(stranded, unread.Bytes()...)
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
