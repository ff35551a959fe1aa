package conduit

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/transport"
)

const (
	// stalledDial is how long a dial may take before the backend's listen queue is taken to be full.
	stalledDial = 50 * time.Millisecond
	// A caller that has left has only what its socket held still to come, at once. One that pauses for aheadPause
	// so many times, or sends mostAhead, is still there. A busy machine can feign only a pause or two.
	mostAhead, aheadPause, aheadPauses = 16 << 20, 5 * time.Millisecond, 8
)

// Dialed is a connection to a backend.
type Dialed struct {
	net.Conn
	// Ahead is what has been read from the caller, and must be passed on first.
	Ahead []byte
}

// dialFor counts a stalled dial as a call.
func (c *Conduit) dialFor(caller net.Conn) (Dialed, error) {
	backend, err := DialFor(c.ctx, c.Transport, c.backend, caller, func() func() {
		call := c.calls.Begin()
		call.Asked()
		return call.Drop
	})
	if err != nil && !errors.Is(err, context.Canceled) {
		c.unreachable()
	}
	return backend, err
}

// DialFor connects to a backend for as long as the caller waits. Directly, a caller that gave up on a full
// listen queue would have sent nothing, so its request must not be run later. stalled is told of such a wait.
func DialFor(ctx context.Context, via transport.Config, backend string, caller net.Conn, stalled func() (over func())) (Dialed, error) {
	return whileWaiting(ctx, caller, stalled, func(ctx context.Context, d *dialing) (net.Conn, error) {
		return via.DialBackendShowing(ctx, backend, d.show)
	})
}

// dialing is the sockets of a dial in progress, one for each address that it has tried.
type dialing struct {
	mu      sync.Mutex
	sockets []syscall.RawConn
}

func (d *dialing) show(socket syscall.RawConn) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.sockets = append(d.sockets, socket)
}

func (d *dialing) unanswered() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.ContainsFunc(d.sockets, isUnanswered)
}

// whileWaiting runs dial with a context that ends when it returns, or when the caller has left a full listen queue.
func whileWaiting(ctx context.Context, caller net.Conn, stalled func() (over func()), dial func(context.Context, *dialing) (net.Conn, error)) (Dialed, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var d dialing
	var wasFull atomic.Bool
	defer time.AfterFunc(stalledDial, func() {
		defer stalled()()
		// A caller that has closed only its sending half looks the same as one that has left. So the time
		// that a busy machine takes over a dial must not count, but only a wait that the kernel shows.
		for waiting, queued := true, false; waiting; waiting = wait.Sleep(ctx, stalledDial) {
			before := queued
			if queued = d.unanswered(); before && queued {
				if wasFull.Store(true); HasLeft(caller) {
					cancel()
				}
			}
		}
	}).Stop()
	backend, err := dial(ctx, &d)
	if err != nil || !wasFull.Load() {
		return Dialed{Conn: backend}, err
	}
	ahead, left := readAhead(caller)
	if left {
		_ = Release(backend)
		return Dialed{}, context.Canceled
	}
	return Dialed{Conn: backend, Ahead: ahead}, nil
}

// readAhead finds a close that is stuck behind more than a socket's buffer takes.
func readAhead(caller net.Conn) (ahead []byte, left bool) {
	defer func() { _ = caller.SetReadDeadline(time.Time{}) }()
	var read bytes.Buffer
	for pauses := 0; read.Len() < mostAhead && pauses < aheadPauses; {
		_ = caller.SetReadDeadline(time.Now().Add(aheadPause))
		if _, err := io.CopyN(&read, caller, bufferSize); errors.Is(err, os.ErrDeadlineExceeded) {
			pauses++
		} else if err != nil {
			return nil, true
		}
	}
	return read.Bytes(), HasLeft(caller)
}

// HasLeft reports whether c's peer has closed or reset it, even behind unread bytes. Only Linux tells.
func HasLeft(c net.Conn) bool { return hasLeft(socket(c)) }

// RoundTrip is how far away c's peer is, and so how long it took to connect. Only Linux tells.
func RoundTrip(c net.Conn) time.Duration { return roundTrip(socket(c)) }
