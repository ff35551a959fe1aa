package front

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/conduit"
)

const (
	// safeIdle is how near to the timeout that a backend states its connection is still used, and idleSlack how near to one that it may have.
	safeIdle, idleSlack = 500 * time.Millisecond, 10 * time.Millisecond
	// stalledDial is the wait after which a caller's close means that it has left, and not that it has sent all.
	stalledDial = 250 * time.Millisecond
	// sweepEvery is how often an idle connection is checked for the backend's close.
	sweepEvery = 250 * time.Millisecond
)

// backends makes the HTTP/1 connections to baseline's server. Each serves one caller's connection and no other.
// So the backend has no more reason to close it than a direct one, and no request has to be sent twice.
type backends struct {
	addr         string
	connect      func(ctx context.Context, network, addr string) (net.Conn, error)
	stalledAfter time.Duration
	// lastGood is where addr last led, for when it cannot be looked up.
	lastGood atomic.Pointer[string]
	// oneShot is whether callers were last seen to close after one call, and not to make a second.
	oneShot atomic.Bool

	mu    sync.Mutex
	idle  map[*http1]*backendConn
	sweep *time.Timer
}

type backendConn struct {
	*end
	in *bufio.Reader
	// answer is its last, which ended at used.
	answer *http1Message
	used   time.Time
}

// mayTimeOut reports whether the backend may be closing the connection for being idle, where it would not yet be closing one
// that has been idle as long as the caller's. That is shorter after a hold. A timeout that is not stated is taken to be whole seconds.
func (c *backendConn) mayTimeOut(now, callerIdleSince time.Time) bool {
	stated, idle := uint32(math.MaxUint32), now.Sub(c.used)
	if _, timeout, ok := strings.Cut(strings.ToLower(c.answer.header.Get("Keep-Alive")), "timeout="); ok {
		_, _ = fmt.Sscanf(timeout, "%d", &stated)
	}
	return idle+safeIdle >= time.Duration(stated)*time.Second || (idle+idleSlack).Truncate(time.Second) > now.Sub(callerIdleSince)
}

// dial gives up once it has stalled and caller has ended, which it does when the request's caller closes its connection.
func (b *backends) dial(caller context.Context) (*backendConn, error) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	stalled := time.Now().Add(b.stalledAfter)
	defer context.AfterFunc(caller, func() { wait.Sleep(ctx, time.Until(stalled)); stop() })()
	conn, err := b.connect(ctx, "tcp", b.addr)
	if _, unresolved := errors.AsType[*net.DNSError](err); unresolved && b.lastGood.Load() != nil {
		conn, err = b.connect(ctx, "tcp", *b.lastGood.Load())
	}
	if err != nil {
		return nil, err
	}
	b.lastGood.Store(new(conn.RemoteAddr().String()))
	conduit.ResetUnlessEnded(conn)
	e := &end{Conn: conn}
	return &backendConn{end: e, in: bufio.NewReader(e)}, nil
}

// put keeps a connection for its caller's next request.
func (b *backends) put(caller *http1, conn *backendConn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.idle[caller] = conn; b.sweep == nil {
		b.sweep = time.AfterFunc(sweepEvery, b.closeSpent)
	}
}

// take returns the caller's idle connection, or nil if it has none that works.
func (b *backends) take(caller *http1) *backendConn {
	b.mu.Lock()
	conn := b.idle[caller]
	delete(b.idle, caller)
	b.mu.Unlock()
	if conn == nil || conn.closeIfSpent() {
		return nil
	}
	return conn
}

// closeSpent frees the workers that wait for the front's side of a close.
func (b *backends) closeSpent() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for caller, conn := range b.idle {
		if conn.closeIfSpent() {
			delete(b.idle, caller)
		}
	}
	if b.sweep = nil; len(b.idle) > 0 {
		b.sweep = time.AfterFunc(sweepEvery, b.closeSpent)
	}
}

// closeIfSpent closes an idle connection on which anything has come, since that would pass for the next answer.
func (c *backendConn) closeIfSpent() bool {
	spent := c.in.Buffered() > 0 || !conduit.IsSilent(c.Conn)
	if spent {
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
