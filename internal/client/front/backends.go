package front

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/conduit"
)

const (
	// safeIdle is half of the shortest idle timeout that servers commonly have.
	safeIdle = 500 * time.Millisecond
	// While dials fail and other connections work, a request dials every redialPause, for redialFor at most.
	redialPause, redialFor = 50 * time.Millisecond, 5 * time.Second
	// stalledDial is the wait after which a caller's close means that it has left, and not that it has sent all.
	stalledDial = 250 * time.Millisecond
	// sweepEvery is how often idle connections are checked for the backend's close.
	sweepEvery = 250 * time.Millisecond
)

// backends is the pool of HTTP/1 connections to baseline's server. It differs from http.Transport's in two ways.
// A failed dial fails no request while other connections work. And since an idle connection may occupy one of
// the server's workers, it keeps no more than the front's callers do. It is safe for concurrent use.
type backends struct {
	addr         string
	connect      func(ctx context.Context, network, addr string) (net.Conn, error)
	stalledAfter time.Duration
	// lastGood is where addr last led, for when it cannot be looked up.
	lastGood atomic.Pointer[string]

	mu      sync.Mutex
	open    map[*backendConn]struct{} // nil once the pool is closed
	idle    []*backendConn            // the last used is last
	waiting []*waiter                 // the oldest is first
	sweep   *time.Timer
	claims  int
	// oneShot is whether callers were last seen to close after one call, and not to make a second.
	oneShot bool
}

type backendConn struct {
	*end
	in     *bufio.Reader
	reused bool
	// used is when its last answer ended, and from expires on the backend may be closing it.
	used, expires time.Time
	// owner is the one caller that has used it, or nil if several have.
	owner *claim
}

// waiter is a request that needs a connection.
type waiter struct {
	*claim
	// fits says which used connections it takes. Once a dial has failed, any is better than none.
	fits func(*backendConn) bool
	turn chan *backendConn
}

func anyUsed(*backendConn) bool  { return true }
func noneUsed(*backendConn) bool { return false }

// claim is a caller's connection, as the pool counts it.
type claim struct {
	requests        int
	called, counted bool
	// dialed is the last connection that was made for it, until it leaves.
	dialed *backendConn
}

// asked notes a caller's request. Among callers that dial for each call, a connection counts from its second.
func (b *backends) asked(c *claim, onRoute bool) {
	if c.requests++; c.requests > 2 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.called = onRoute; onRoute && c.requests == 2 {
		b.oneShot = false
	}
	if !c.counted && (c.requests == 2 || !b.oneShot) {
		c.counted = true
		b.claims++
	}
}

// left notes the end of a caller's connection.
func (b *backends) left(c *claim) {
	b.mu.Lock()
	defer b.mu.Unlock()
	c.dialed, b.oneShot = nil, b.oneShot || c.called && c.requests == 1
	if c.counted {
		b.claims--
	}
	b.trimLocked()
}

// take returns an idle connection that fits, or else the first that is dialed, or is freed and fits.
// caller ends when the request's caller has closed its connection.
func (b *backends) take(caller context.Context, w *waiter) (*backendConn, error) {
	b.mu.Lock()
	if conn := b.popLocked(w); conn != nil {
		b.mu.Unlock()
		return conn, nil
	}
	w.turn = make(chan *backendConn, 1)
	b.waiting = append(b.waiting, w)
	b.mu.Unlock()

	dialing, stop := context.WithCancel(context.Background())
	defer stop()
	stalled := time.Now().Add(b.stalledAfter)
	defer context.AfterFunc(caller, func() { wait.Sleep(dialing, time.Until(stalled)); stop() })()
	var err error
	go func() {
		conn, failure := b.dialWhileOthersWork(dialing, w)
		b.mu.Lock()
		defer b.mu.Unlock()
		if i := slices.Index(b.waiting, w); i >= 0 {
			b.waiting = slices.Delete(b.waiting, i, i+1)
			conn, err = b.adoptLocked(w, conn, failure)
			w.turn <- conn
		} else if conn != nil {
			_ = conduit.Release(conn.Conn)
		}
	}()
	conn := <-w.turn
	return conn, err
}

// adoptLocked takes a dial's result. If the dial has failed, a connection that was passed over stands in for it.
func (b *backends) adoptLocked(w *waiter, conn *backendConn, err error) (*backendConn, error) {
	switch {
	case errors.Is(err, context.Canceled):
		return nil, err
	case err != nil:
		if old := b.popLocked(w); old != nil {
			return old, nil
		}
		return nil, err
	case b.open == nil:
		conn.Close()
		return nil, net.ErrClosed
	}
	b.open[conn], conn.owner, w.dialed = struct{}{}, w.claim, conn
	b.trimLocked()
	return conn, nil
}

func (b *backends) dialWhileOthersWork(ctx context.Context, w *waiter) (*backendConn, error) {
	for began := time.Now(); ; {
		conn, err := b.dial(ctx)
		b.mu.Lock()
		if err != nil {
			w.fits = anyUsed
		}
		allBusy := len(b.open) > 0 && len(b.idle) == 0
		b.mu.Unlock()
		if err == nil || !allBusy || time.Since(began) > redialFor || !wait.Sleep(ctx, redialPause) {
			return conn, err
		}
	}
}

// dial returns a connection that is not in the pool.
func (b *backends) dial(ctx context.Context) (*backendConn, error) {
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

// put takes back a connection whose exchange has ended well.
func (b *backends) put(conn *backendConn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	conn.reused = true
	b.idle = append(b.idle, conn)
	if i := slices.IndexFunc(b.waiting, func(w *waiter) bool { return w.fits(conn) }); i >= 0 {
		if next := b.popLocked(b.waiting[i]); next != nil {
			b.waiting[i].turn <- next
			b.waiting = slices.Delete(b.waiting, i, i+1)
		}
	}
	b.trimLocked()
}

func (b *backends) discard(conn *backendConn) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.closeLocked(conn)
}

// popLocked is the only way in which a used connection reaches a request. It prefers the caller's own,
// and then the last used, so that those which a burst added can reach the backend's idle timeout.
func (b *backends) popLocked(w *waiter) *backendConn {
	for _, own := range []bool{true, false} {
		for i, conn := range slices.Backward(b.idle) {
			if own != (conn.owner == w.claim) || !w.fits(conn) {
				continue
			}
			if !own {
				conn.owner = nil
			}
			if b.idle = slices.Delete(b.idle, i, i+1); !b.closeIfSpentLocked(conn) {
				return conn
			}
		}
	}
	return nil
}

// closeIfSpentLocked closes an idle connection on which anything has come, since that would pass for the next answer.
func (b *backends) closeIfSpentLocked(conn *backendConn) bool {
	spent := conn.in.Buffered() > 0 || !conduit.IsSilent(conn.Conn)
	if spent {
		b.closeLocked(conn)
	}
	return spent
}

// trimLocked closes idle connections beyond the callers' number, first those that are no caller's own, and has the rest watched.
func (b *backends) trimLocked() {
	for len(b.idle) > 0 && len(b.open) > b.claims {
		i := max(0, slices.IndexFunc(b.idle, func(conn *backendConn) bool { return conn.owner == nil || conn.owner.dialed != conn }))
		b.closeLocked(b.idle[i])
		b.idle = slices.Delete(b.idle, i, i+1)
	}
	if len(b.idle) > 0 && b.sweep == nil {
		b.sweep = time.AfterFunc(sweepEvery, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			b.idle, b.sweep = slices.DeleteFunc(b.idle, b.closeIfSpentLocked), nil
			b.trimLocked()
		})
	}
}

func (b *backends) closeLocked(conn *backendConn) {
	delete(b.open, conn)
	_ = conduit.Release(conn.Conn)
}

// close ends the idle connections, and breaks off those in use.
func (b *backends) close() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, conn := range b.idle {
		b.closeLocked(conn)
	}
	for conn := range b.open {
		conn.Close()
	}
	b.idle, b.open = nil, nil
}
