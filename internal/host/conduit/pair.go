package conduit

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// LastWords is how long an end that has gone may take to have what it sent delivered, such as a
// refusal of the upload that is still being written to it.
const LastWords = 5 * time.Second

// pair is a caller's connection and its connection to the backend.
type pair struct {
	caller, backend end
	calls           calls
	// drained is set once the conduit has stopped reading of its own accord.
	drained atomic.Bool
}

type end struct {
	net.Conn
	// wasReset is set by a Write that met a reset. The kernel reports one only once, so Read then sees a clean end.
	wasReset atomic.Bool
	// ahead has been taken from the connection, and is read first: by the next pair, if this one goes stale.
	ahead []byte
}

func (e *end) Read(p []byte) (int, error) {
	if len(e.ahead) == 0 {
		return e.Conn.Read(p)
	}
	n := copy(p, e.ahead)
	if e.ahead = e.ahead[n:]; len(e.ahead) == 0 {
		e.ahead = nil
	}
	return n, nil
}

func (c *Conduit) newPair(caller net.Conn, backend Dialed) *pair {
	ResetUnlessEnded(caller)
	ResetUnlessEnded(backend.Conn)
	_, secure := caller.(*tls.Conn)
	return &pair{
		caller: end{Conn: caller, ahead: backend.Ahead}, backend: end{Conn: backend.Conn},
		calls: calls{counter: c.calls, headroom: c.Headroom, secure: secure, rest: &rest{caller: caller, backend: backend.Conn}},
	}
}

// run closes both connections at their end, unless it reports that the caller's needs another to the backend: see rest.
func (p *pair) run() (stale bool) {
	var requests sync.WaitGroup
	requests.Go(func() { p.carry(&p.caller, &p.backend, p.calls.readRequests) })
	stale = p.carry(&p.backend, &p.caller, p.calls.readResponses)
	p.calls.close()
	if requests.Wait(); stale {
		_ = Release(p.backend.Conn)
		return true
	}
	if p.drained.Load() {
		AwaitDelivery(p.caller.Conn)
	}
	p.close()
	return false
}

// AwaitDelivery puts off a close. A closed socket answers any more data, such as a window update,
// with a reset, and drops what it has yet to deliver.
func AwaitDelivery(c net.Conn) {
	for start := time.Now(); Undelivered(c) && time.Since(start) < LastWords; {
		time.Sleep(drainPoll)
	}
}

// Undelivered reports whether c's peer has yet to acknowledge something, where the system tells.
func Undelivered(c net.Conn) bool { return undelivered(socket(c)) }

// close closes the sockets. Closing a tls.Conn would tell its peer that all has been sent.
func (p *pair) close() {
	_ = socket(p.caller.Conn).Close()
	_ = socket(p.backend.Conn).Close()
}

// closeIfIdle ends connections that have no call open, by failing their next reads, so that what has
// been read is still delivered. A call that slips in is reset.
func (p *pair) closeIfIdle() {
	if p.calls.none() {
		p.drained.Store(true)
		_ = p.caller.SetReadDeadline(time.Now())
		_ = p.backend.SetReadDeadline(time.Now())
	}
}

// carry copies one direction to its end, and then ends the far connection as the near one ended.
func (p *pair) carry(from, to *end, read func(*tap) error) (stale bool) {
	t := newTap(from, to)
	err := t.finish(read(t))
	switch {
	case t.writeErr != nil: // The other direction reads from that end, and will pass its fate on.
		to.wasReset.Store(errors.Is(t.writeErr, syscall.ECONNRESET))
		_ = from.SetWriteDeadline(time.Now().Add(LastWords))
	case errors.Is(err, errStale):
		from.ahead = append(t.buf[t.parsed:], from.ahead...)
		_ = from.SetWriteDeadline(time.Now().Add(LastWords)) // The caller may not be reading the end of its last answer.
		return true
	case errors.Is(err, io.EOF) && !from.wasReset.Load(), errors.Is(err, os.ErrDeadlineExceeded) && p.calls.none():
		closeWrite(to.Conn)
	default:
		reset(to.Conn)
	}
	return false
}

// ResetUnlessEnded makes every close of c a reset, the kernel's for a killed process included, until PassEnd has ended it cleanly.
func ResetUnlessEnded(c net.Conn) { _ = socket(c).SetLinger(0) }

func closeWrite(c net.Conn) {
	_ = socket(c).SetLinger(-1)
	if secure, ok := c.(*tls.Conn); ok {
		_ = secure.CloseWrite()
	}
	_ = socket(c).CloseWrite()
}

// reset breaks a connection off, so that its peer cannot take what it has for all there was.
func reset(c net.Conn) {
	ResetUnlessEnded(c)
	_ = socket(c).Close()
}

func socket(c net.Conn) *net.TCPConn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return c.(*net.TCPConn)
}

// PassEnd ends the stream to a connection as another's ended: cleanly, or with a reset.
func PassEnd(to net.Conn, clean bool) {
	if clean {
		closeWrite(to)
	} else {
		reset(to)
	}
}
