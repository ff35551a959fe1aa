package proxy

import (
	"context"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

const (
	// A spare connection is dialed spareAfter an answer, so that the backend does not take the core while that is passed on.
	spareAfter = 200 * time.Microsecond
	// spareFor bounds how long it keeps a worker from others, such as the kubelet, which allows its probes a second.
	spareFor = 200 * time.Millisecond
)

// spare is the connection for the next call to a backend that serves no baseline. To open and close one takes a Python server half a millisecond, which it
// can spend while it is idle. No connection carries two calls, so none gets another's answer, and none need be sent again.
// An idle connection may hold a worker, so there is one only while the backend has no call.
type spare struct {
	mu    sync.Mutex
	calls int
	begun uint64
	// At most one of these is set. used is the last call's, and is about to be released.
	next *callConn
	used net.Conn
}

// begin counts a call, and returns the spare connection if there is one that it may use.
func (s *spare) begin(use bool) (c *callConn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls, s.begun = s.calls+1, s.begun+1
	if use && s.next != nil && s.next.wire.isSilent() {
		c, s.next = s.next, nil
	}
	s.releaseLocked()
	return c
}

func (s *spare) releaseLocked() {
	if s.next != nil {
		_ = conduit.Release(s.next.Conn)
	}
	if s.used != nil {
		_ = conduit.Release(s.used)
	}
	s.next, s.used = nil, nil
}

// end is that of a call. used is its connection, if that had a whole answer and is still open.
func (s *spare) end(used net.Conn, dial func() (net.Conn, error)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.calls, s.used = s.calls-1, used
	if s.calls > 0 || used == nil {
		s.releaseLocked()
		return
	}
	begun := s.begun
	time.AfterFunc(spareAfter, func() {
		if !s.replace(begun, nil) {
			return
		}
		conn, err := dial()
		if err != nil {
			return
		}
		if !s.replace(begun, newCallConn(conn)) {
			_ = conduit.Release(conn)
			return
		}
		time.AfterFunc(spareFor, func() { s.replace(begun, nil) })
	})
}

// replace releases what is open and keeps next, unless another call has begun.
func (s *spare) replace(begun uint64, next *callConn) (done bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.begun != begun {
		return false
	}
	s.releaseLocked()
	s.next = next
	return true
}

// exchangeOnSpare is exchangeOnce with no goroutine, on a connection that was mostly opened before.
func (b *httpBackend) exchangeOnSpare(r *http.Request) (answer, error) {
	var used net.Conn
	c := b.spare.begin(isSmall(r))
	defer func() { b.spare.end(used, b.dialSpare) }()
	if !isSmall(r) {
		return b.exchangeOnce(r)
	}
	if c == nil {
		conn, err := b.via.DialBackend(r.Context(), "tcp", b.addr)
		if err != nil {
			return answer{}, err
		}
		c = newCallConn(conn)
	}
	var got answer
	request, err := b.encode(r)
	if err == nil {
		got, err = b.send(c, r, request)
	}
	if err != nil {
		_ = c.Close() // As in exchangeOnce.
		return got, err
	}
	used = c.Conn
	return got, nil
}

func (b *httpBackend) dialSpare() (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), spareFor)
	defer cancel()
	return b.via.DialBackend(ctx, "tcp", b.addr)
}
