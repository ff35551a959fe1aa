package agent

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// A plan's HTTP client is not Ebb's, and may give up a call whose answer is on its way. TCP shows that:
// a socket that is closed before an answer, or with one unread, resets its connection.
var errNotTaken = errors.New("ebb: the plan hung up on an HTTP call without reading its answer")

// delivery is a plan's HTTP call, which counts only if the application has taken its answer.
type delivery struct {
	conn       *appConn
	answered   atomic.Bool
	redirected atomic.Bool // The plan owes one more call.
	written    chan struct{}
}

// taken is for an answered call of a plan that has returned.
func (d *delivery) taken(ctx context.Context) bool {
	select {
	case <-d.written:
		// A connection is used again only after its answer was read.
		return !d.conn.wasReset() || d.conn.latest.Load() != d
	case <-ctx.Done():
		return false
	}
}

// appConn is a connection that knows whether it was reset, even after it is closed.
type appConn struct {
	net.Conn
	socket *net.TCPConn
	latest atomic.Pointer[delivery]

	mu    sync.Mutex
	reset bool
}

func (c *appConn) wasReset() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if raw, err := c.socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { c.reset = !hasPeer(syscall.Getpeername, fd) }) // It fails after Close.
	}
	return c.reset
}

// hasPeer is generic since the type of a socket differs by system.
func hasPeer[S ~int | ~uintptr](getpeername func(S) (syscall.Sockaddr, error), fd uintptr) bool {
	_, err := getpeername(S(fd))
	return err == nil
}

func (c *appConn) Close() error {
	c.wasReset()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver its refusal of a request that it has not read.
func (c *appConn) CloseWrite() error { return c.socket.CloseWrite() }
