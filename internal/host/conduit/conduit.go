// Package conduit carries baseline to a backend without either end being able to tell.
//
// Each caller's connection gets one to the backend, and bytes, half-closes and resets are copied
// between the two. The conduit speaks no protocol, so flow control, stream limits, cancellation and
// GOAWAY are settled by the ends. It reads along only to count the calls in progress, and goes on
// copying what it cannot read. It takes out a caller's Ebb-* headers, and never
// holds a call back. An HTTP/1 call that meets its backend's idle close
// here gets a new connection: see rest.
package conduit

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/host/busy"
	"github.com/lanternfeed/ebb/internal/host/ration"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/transport"
)

const drainPoll = 10 * time.Millisecond

// Conduit passes connections through to one backend.
type Conduit struct {
	// Transport says whether the backend may be off loopback. Set it before Serve.
	Transport transport.Config
	// Headroom, if set before Serve, is told of each connection and call, and of how the backend ends it.
	Headroom *ration.Headroom

	backend     string
	calls       *busy.Counter
	unreachable func()

	acceptor lanewire.Acceptor
	ctx      context.Context
	cancel   context.CancelFunc

	mu    sync.Mutex
	pairs map[*pair]struct{}
}

// New returns a Conduit to the backend at HOST:PORT. It calls unreachable when it cannot connect.
func New(backend string, calls *busy.Counter, unreachable func()) *Conduit {
	c := &Conduit{backend: backend, calls: calls, unreachable: unreachable, pairs: map[*pair]struct{}{}}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Serve passes l's connections through until l or the Conduit is closed. Under TLS, callers need the client role.
func (c *Conduit) Serve(l net.Listener) { c.acceptor.Serve(l, c.serve) }

func (c *Conduit) serve(caller net.Conn) {
	if transport.Check(caller, transport.Client) != nil {
		return
	}
	defer c.Headroom.Connection()()
	for ahead := []byte(nil); ; {
		backend, err := c.dialFor(caller)
		if err != nil {
			reset(caller)
			return
		}
		backend.Ahead = slices.Concat(ahead, backend.Ahead)
		p := c.newPair(caller, backend)
		if !c.run(p) {
			return
		}
		ahead = p.caller.ahead
		_ = caller.SetDeadline(time.Time{})
	}
}

func (c *Conduit) run(p *pair) (stale bool) {
	c.withPairs(func() {
		if c.pairs[p] = struct{}{}; c.ctx.Err() != nil {
			p.close()
		}
	})
	defer c.withPairs(func() { delete(c.pairs, p) })
	return p.run()
}

func (c *Conduit) withPairs(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

// AwaitQuiet returns once no call has been open for a whole span, or ctx has ended.
func (c *Conduit) AwaitQuiet(ctx context.Context, span time.Duration) {
	since, begun := time.Now(), c.calls.Begun()
	for time.Since(since) < span && wait.Sleep(ctx, drainPoll) {
		if c.calls.Open() > 0 || c.calls.Begun() != begun {
			since, begun = time.Now(), c.calls.Begun()
		}
	}
}

// Drain closes each connection once none of its calls is open. It returns when
// none is left, or ctx has ended. Close the listeners first.
func (c *Conduit) Drain(ctx context.Context) {
	for {
		left := 0
		c.withPairs(func() {
			left = len(c.pairs)
			for p := range c.pairs {
				p.closeIfIdle()
			}
		})
		if left == 0 || !wait.Sleep(ctx, drainPoll) {
			return
		}
	}
}

// Close closes the listeners, and breaks off the connections that are left.
func (c *Conduit) Close() {
	c.cancel()
	c.withPairs(func() {
		for p := range c.pairs {
			p.close()
		}
	})
	c.acceptor.Close()
}
