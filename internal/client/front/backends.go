package front

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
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
	// A close right behind an answer has arrived after settleTime.
	settleTime = 2 * time.Millisecond
	// While dials fail and other connections work, a request tries again every redialPause, for redialFor at most.
	redialPause, redialFor = 5 * time.Millisecond, 5 * time.Second
	// stalledDial is the wait after which a caller's close means that it has left, and not that it has sent all.
	stalledDial = 250 * time.Millisecond
	// sweepEvery is how often an idle connection is checked for the backend's close.
	sweepEvery = 250 * time.Millisecond
)

// backends has the HTTP/1 connections to baseline's server. An idle one may occupy one of the server's workers, so each
// caller's connection keeps one at most. Holds make callers open more connections, so those borrow before they dial.
type backends struct {
	addr         string
	connect      func(ctx context.Context, network, addr string) (net.Conn, error)
	stalledAfter time.Duration
	// lastGood is where addr last led, for when it cannot be looked up.
	lastGood atomic.Pointer[string]
	// oneShot is whether callers were last seen to close after one call, and not to make a second.
	oneShot atomic.Bool
	busy    atomic.Int64 // connections
	// lastClose is the latest time at which the backend may have closed its idle connections. The first dial sets it.
	lastClose atomic.Pointer[time.Time]

	mu    sync.Mutex
	idle  map[*http1]*backendConn
	sweep *time.Timer
}

type backendConn struct {
	*end
	in *bufio.Reader
	// answer is its last, which was for user and ended at used.
	answer *http1Message
	user   *http1
	used   time.Time
	// keeper is the caller that it was last kept for, and shared whether several have used it.
	keeper *http1
	shared bool
}

// wouldHaveKept reports whether a direct connection that had its last answer at a time would still be open.
// The time is zero for a new connection. No idle timeout is taken to be under a second.
func (b *backends) wouldHaveKept(answered time.Time) bool {
	return time.Since(answered) < time.Second && answered.After(*b.lastClose.Load())
}

func (b *backends) noteClose() { b.lastClose.Store(new(time.Now())) }

// mayTimeOut reports whether the backend may be closing the connection for being idle, where it would not yet be closing one
// that has been idle as long as the caller's. That is shorter after a hold. A timeout that is not stated may be anything from a second up, and is most likely whole seconds.
func (c *backendConn) mayTimeOut(now, callerIdleSince time.Time) bool {
	stated, idle := uint32(math.MaxUint32), now.Sub(c.used)
	if _, timeout, ok := strings.Cut(strings.ToLower(c.answer.header.Get("Keep-Alive")), "timeout="); ok {
		_, _ = fmt.Sscanf(timeout, "%d", &stated)
	}
	seconds, held := (idle + idleSlack).Truncate(time.Second), callerIdleSince.Sub(c.used) > settleTime
	return idle+safeIdle >= time.Duration(stated)*time.Second || seconds > 0 && (held || seconds > now.Sub(callerIdleSince))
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

// put keeps a connection for whoever lent it, or else for the caller that has used it.
func (b *backends) put(caller *http1, conn *backendConn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if conn.keeper == nil || conn.keeper.left.Load() || b.idle[conn.keeper] != nil {
		conn.keeper = caller
		b.idle[caller].release()
	}
	if b.idle[conn.keeper] = conn; b.sweep == nil {
		b.sweep = time.AfterFunc(sweepEvery, b.closeSpent)
	}
}

// take returns an idle connection that fits, or nil. It prefers the caller's own, and then the last used,
// so that those which a burst has added can reach the backend's idle timeout.
func (b *backends) take(caller *http1, fits func(*backendConn) bool) *backendConn {
	b.mu.Lock()
	if own := b.idle[caller]; own == nil || own.shared {
		b.checkOldest()
	}
	best := b.idle[caller]
	if best == nil || !fits(best) {
		best = nil
		for _, conn := range b.idle {
			if (best == nil || conn.used.After(best.used)) && fits(conn) {
				best = conn
			}
		}
	}
	if best != nil {
		best.shared = best.shared || best.keeper != caller
		delete(b.idle, best.keeper)
	}
	if b.mu.Unlock(); best != nil && b.closeIfSpent(best) {
		return b.take(caller, fits)
	}
	return best
}

// checkOldest notices that the backend has closed its idle connections, by the one that has been idle longest. It needs mu.
func (b *backends) checkOldest() {
	var oldest *backendConn
	for _, conn := range b.idle {
		if oldest == nil || conn.used.Before(oldest.used) {
			oldest = conn
		}
	}
	if oldest != nil && b.closeIfSpent(oldest) {
		delete(b.idle, oldest.keeper)
	}
}

// replace gives a new connection the place of the caller's idle one, or of one that it could have shared, so that it takes no further worker.
func (b *backends) replace(caller *http1, conn *backendConn, canShare func(*backendConn) bool) {
	if old := b.take(caller, func(c *backendConn) bool { return c.keeper == caller || canShare(c) }); old != nil {
		conn.keeper, conn.shared = old.keeper, old.keeper != caller
		old.release()
	} else if b.busy.Load() == 0 { // There may have been no connection on which to see a close.
		b.noteClose()
	}
}

// drop closes the caller's idle connection, if it has one.
func (b *backends) drop(caller *http1) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if conn := b.idle[caller]; conn != nil && !b.closeIfSpent(conn) {
		conn.release()
	}
	delete(b.idle, caller)
}

// closeSpent frees the workers that wait for the front's side of a close.
func (b *backends) closeSpent() {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.idle, func(_ *http1, conn *backendConn) bool { return b.closeIfSpent(conn) })
	if b.sweep = nil; len(b.idle) > 0 {
		b.sweep = time.AfterFunc(sweepEvery, b.closeSpent)
	}
}

// closeIfSpent closes an idle connection on which anything has come, since that would pass for the next answer.
func (b *backends) closeIfSpent(c *backendConn) bool {
	spent := c.in.Buffered() > 0 || !conduit.IsSilent(c.Conn)
	if spent {
		b.noteClose()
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
