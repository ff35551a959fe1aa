package conduit

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/transport"
)

// stalledDial is how long a dial may take before the backend's listen queue is taken to be full.
const stalledDial = 50 * time.Millisecond

// dialFor counts a stalled dial as a call.
func (c *Conduit) dialFor(caller net.Conn) (net.Conn, error) {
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
func DialFor(ctx context.Context, via transport.Config, backend string, caller net.Conn, stalled func() (over func())) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var dialing atomic.Pointer[syscall.RawConn]
	defer time.AfterFunc(stalledDial, func() {
		defer stalled()()
		// A caller that has closed only its sending half looks the same as one that has left. So the time
		// that a busy machine takes over a dial must not count, but only a wait that the kernel shows.
		for waiting, queued := true, false; waiting; waiting = wait.Sleep(ctx, stalledDial) {
			before, socket := queued, dialing.Load()
			if queued = socket != nil && isUnanswered(*socket); before && queued && HasLeft(caller) {
				cancel()
			}
		}
	}).Stop()
	return via.DialBackendShowing(ctx, backend, func(socket syscall.RawConn) { dialing.Store(&socket) })
}

// HasLeft reports whether c's peer has closed or reset it, even behind unread bytes. Only Linux tells.
func HasLeft(c net.Conn) bool { return hasLeft(socket(c)) }
