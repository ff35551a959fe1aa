package quorum

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// accept hands connections to the host's process, or closes them while it is down.
func (h *host) accept(listener net.Listener) {
	for {
		conn, err := listener.Accept()
		if err != nil {
			return
		}
		if p := cmp.Or(h.squatter.Load(), h).process.Load(); p == nil || !p.conns.offer(conn) {
			conn.Close()
		}
	}
}

// connQueue is the listener of one process.
type connQueue struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newConnQueue() *connQueue {
	return &connQueue{conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (q *connQueue) offer(conn net.Conn) bool {
	select {
	case q.conns <- conn:
		return true
	case <-q.closed:
		return false
	}
}

func (q *connQueue) Accept() (net.Conn, error) {
	select {
	case conn := <-q.conns:
		return conn, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connQueue) Close() error {
	q.once.Do(func() { close(q.closed) })
	return nil
}

func (q *connQueue) Addr() net.Addr { return &net.TCPAddr{} }

// heldConn delays traffic both ways while held, and then delivers it late, as TCP does.
type heldConn struct {
	net.Conn
	held    func() bool
	closing atomic.Bool
}

func (c *heldConn) pass() error {
	for c.held() {
		if c.closing.Load() {
			return net.ErrClosed
		}
		time.Sleep(time.Millisecond)
	}
	return nil
}

func (c *heldConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if closed := c.pass(); closed != nil {
		return 0, closed
	}
	return n, err
}

func (c *heldConn) Write(p []byte) (int, error) {
	if err := c.pass(); err != nil {
		return 0, err
	}
	return c.Conn.Write(p)
}

// SetWriteDeadline is how gRPC begins to close a connection.
func (c *heldConn) SetWriteDeadline(t time.Time) error {
	c.closing.Store(c.closing.Load() || !t.IsZero())
	return c.Conn.SetWriteDeadline(t)
}

func (c *heldConn) Close() error {
	c.closing.Store(true)
	return c.Conn.Close()
}

// muteConn fails writes once it is mute, and stays readable.
type muteConn struct {
	net.Conn
	mute func() bool
}

func (c muteConn) Write(p []byte) (int, error) {
	if c.mute() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(p)
}
