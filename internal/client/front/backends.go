package front

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/host/conduit"
)

const (
	// safeIdle is how near to the timeout that a backend states its connection is still used, and idleSlack how near to one that it may have.
	safeIdle, idleSlack = 500 * time.Millisecond, 10 * time.Millisecond
	// An answer that took over settleTime to pass through the front was held.
	settleTime = 2 * time.Millisecond
	// A request that needs a connection for the sake of holds tries again every redialPause, for redialFor at most.
	redialPause, redialFor = 5 * time.Millisecond, 5 * time.Second
	// sweepEvery is how often an idle connection is checked for the backend's close.
	sweepEvery = 250 * time.Millisecond
)

// backends has the connections to baseline's server. Each carries the requests of one caller's connection and no
// other's, since whatever a request leaves unread, or an answer leaves over, becomes part of the next one.
type backends struct {
	addr    string
	connect func(v *visitor, addr string) (conduit.Dialed, error)
	// lastGood is where addr last led, for when it cannot be looked up.
	lastGood atomic.Pointer[string]
	// oneShot is whether callers were last seen to close after one call, and not to make a second.
	oneShot atomic.Bool
	busy    atomic.Int64 // HTTP/1 connections that have a request
	short   shortTimeout

	mu    sync.Mutex
	idle  map[*visitor]*backendConn
	sweep *time.Timer
}

// backendConn is an HTTP/1 connection to the backend.
type backendConn struct {
	*end
	in *bufio.Reader
	// answer is its last, which ended at used.
	answer *http1Message
	used   time.Time
}

// mayTimeOut reports whether the backend may be closing the connection for being idle, where it would not yet be closing one
// that has been idle as long as the caller's. That is shorter after a hold. A timeout that is not stated may be anything from a second up, and is most likely whole seconds.
func (c *backendConn) mayTimeOut(now, callerIdleSince time.Time) bool {
	stated, idle := uint32(math.MaxUint32), now.Sub(c.used)
	if _, timeout, ok := strings.Cut(strings.ToLower(c.answer.header.Get("Keep-Alive")), "timeout="); ok {
		_, _ = fmt.Sscanf(timeout, "%d", &stated)
	}
	seconds, held := (idle + idleSlack).Truncate(time.Second), c.wasHeld(callerIdleSince)
	return idle+safeIdle >= time.Duration(stated)*time.Second || seconds > 0 && (held || seconds > now.Sub(callerIdleSince))
}

// wasHeld reports whether the caller got its last answer well after the backend had given it.
func (c *backendConn) wasHeld(answered time.Time) bool { return answered.Sub(c.used) > settleTime }

// connectTo dials for as long as the caller waits and the front is open. A dial that stalls holds up a drain.
func (v *visitor) connectTo(addr string) (conduit.Dialed, error) {
	return conduit.DialFor(v.ctx, v.Transport, addr, v.caller.Conn, func() func() {
		v.inHand.Add(1)
		return func() { v.inHand.Add(-1) }
	})
}

// dial makes a connection for a caller, from whom nothing else may be reading.
func (b *backends) dial(v *visitor) (*end, error) {
	dialed, err := b.connect(v, b.addr)
	if _, unresolved := errors.AsType[*net.DNSError](err); unresolved && b.lastGood.Load() != nil {
		dialed, err = b.connect(v, *b.lastGood.Load())
	}
	if err != nil {
		v.unreachable.Do(func() { v.Logger.Warn("baseline's backend cannot be reached", "error", err) })
		return nil, err
	}
	b.lastGood.Store(new(dialed.RemoteAddr().String()))
	v.caller.ahead = append(v.caller.ahead, dialed.Ahead...)
	conduit.ResetUnlessEnded(dialed.Conn)
	return &end{Conn: dialed.Conn}, nil
}

func (b *backends) dialHTTP1(v *visitor) (*backendConn, error) {
	e, err := b.dial(v)
	if err != nil {
		return nil, err
	}
	return &backendConn{end: e, in: bufio.NewReader(e)}, nil
}

// put keeps a connection for its caller's next request.
func (b *backends) put(caller *visitor, conn *backendConn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.idle[caller] = conn; b.sweep == nil {
		b.sweep = time.AfterFunc(sweepEvery, b.closeSpent)
	}
}

// take returns the caller's idle connection, or nil if it has none that is still open.
func (b *backends) take(caller *visitor) *backendConn {
	b.mu.Lock()
	conn := b.idle[caller]
	delete(b.idle, caller)
	b.mu.Unlock()
	if conn == nil || b.closeIfSpent(conn) {
		return nil
	}
	return conn
}

// keepsFor reports whether the caller has an idle connection.
func (b *backends) keepsFor(caller *visitor) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.idle[caller] != nil
}

// longestIdle returns the host's caller whose connection has been idle longest, or nil.
func (b *backends) longestIdle(host net.IP) (oldest *visitor) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for caller, conn := range b.idle {
		if (oldest == nil || conn.used.Before(b.idle[oldest].used)) && caller.host().Equal(host) {
			oldest = caller
		}
	}
	return oldest
}

func (b *backends) idleCount() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.idle)
}

// closeSpent frees the workers that wait for the front's side of a close.
func (b *backends) closeSpent() {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.idle, func(_ *visitor, conn *backendConn) bool { return b.closeIfSpent(conn) })
	if b.sweep = nil; len(b.idle) > 0 {
		b.sweep = time.AfterFunc(sweepEvery, b.closeSpent)
	}
}

// closeIfSpent closes an idle connection on which anything has come, since that would pass for the next answer.
func (b *backends) closeIfSpent(c *backendConn) bool {
	spent := c.in.Buffered() > 0 || !conduit.IsSilent(c.Conn)
	if spent {
		b.short.closed(time.Now(), c.used)
		c.release()
	}
	return spent
}

// release does nothing if c is nil.
func (c *backendConn) release() {
	if c != nil {
		_ = conduit.Release(c.Conn)
	}
}
