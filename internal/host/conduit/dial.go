package conduit

import (
	"context"
	"net"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// stalledDial is how long a dial may take before the backend's listen queue is taken to be full.
const stalledDial = 50 * time.Millisecond

// dialFor connects to the backend for as long as the caller waits. Directly, a caller that gave up on a
// full listen queue would have sent nothing, so its request must not be run later.
func (c *Conduit) dialFor(caller net.Conn) (net.Conn, error) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	defer time.AfterFunc(stalledDial, func() {
		call := c.calls.Begin()
		defer call.Drop()
		call.Asked()
		for waiting := true; waiting; waiting = wait.Sleep(ctx, stalledDial) {
			if hasLeft(socket(caller)) {
				cancel()
			}
		}
	}).Stop()
	backend, err := c.Transport.DialBackend(ctx, "tcp", c.backend)
	if err != nil && ctx.Err() == nil {
		c.unreachable()
	}
	return backend, err
}
