package agent

import (
	"context"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A plan's HTTP client is not Ebb's, and may give up a call whose answer is on its way. TCP shows that:
// a socket that is closed before an answer, or with one unread, resets its connection.
var errNotTaken = errors.New("ebb: the plan hung up on an HTTP call without reading its answer")

// delivery is a plan's HTTP call, which counts only if the application has taken its answer.
type delivery struct {
	conn     *appConn
	answered atomic.Bool
	written  chan struct{}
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

type connKey struct{}

// Server returns the server for a listener on loopback, and the listener that it must serve.
func (a *Agent) Server(l net.Listener) (*http.Server, net.Listener) {
	return &http.Server{
		Handler: http.HandlerFunc(a.serveHTTP), ReadHeaderTimeout: time.Minute,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context { return context.WithValue(ctx, connKey{}, c) },
	}, appListener{l}
}

type appListener struct{ net.Listener }

func (l appListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &appConn{TCPConn: conn.(*net.TCPConn)}, nil
}

// appConn is a connection that knows whether it was reset, even after it is closed.
type appConn struct {
	*net.TCPConn
	latest atomic.Pointer[delivery]

	mu    sync.Mutex
	reset bool
}

func (c *appConn) wasReset() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if raw, err := c.SyscallConn(); err == nil {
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
	return c.TCPConn.Close()
}
