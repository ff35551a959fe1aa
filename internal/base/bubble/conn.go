package bubble

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// packet is the end of the stream if it has no data.
type packet struct {
	due  time.Time
	data []byte
}

// conn is one end of a stream with no limit on its buffer.
type conn struct {
	addr  net.Addr
	peer  *conn
	delay func() time.Duration
	wake  chan struct{}

	mu       sync.Mutex
	inbox    []packet
	deadline time.Time
	closed   bool
}

func newConn(addr net.Addr, delay func() time.Duration) *conn {
	return &conn{addr: addr, delay: delay, wake: make(chan struct{}, 1)}
}

// change has a waiting Read look again.
func (c *conn) change(f func()) {
	c.mu.Lock()
	f()
	c.mu.Unlock()
	select {
	case c.wake <- struct{}{}:
	default:
	}
}

func (c *conn) send(data []byte) {
	due := time.Now().Add(c.delay())
	c.peer.change(func() {
		if !c.peer.closed {
			c.peer.inbox = append(c.peer.inbox, packet{due, data})
		}
	})
}

func (c *conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	closed := c.closed
	c.mu.Unlock()
	if closed {
		return 0, net.ErrClosed
	}
	if len(p) > 0 {
		c.send(bytes.Clone(p))
	}
	return len(p), nil
}

func (c *conn) Read(p []byte) (int, error) {
	for {
		n, wait, err := c.take(p)
		if wait == 0 {
			return n, err
		}
		timer := time.NewTimer(wait)
		select {
		case <-c.wake:
		case <-timer.C:
		}
		timer.Stop()
	}
}

// take reads what has arrived, or says how long to wait.
func (c *conn) take(p []byte) (n int, wait time.Duration, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	if wait = time.Hour; !c.deadline.IsZero() {
		wait = c.deadline.Sub(now)
	}
	switch {
	case c.closed:
		return 0, 0, net.ErrClosed
	case wait <= 0:
		return 0, 0, os.ErrDeadlineExceeded
	case len(c.inbox) == 0:
		return 0, wait, nil
	case c.inbox[0].due.After(now):
		return 0, min(wait, c.inbox[0].due.Sub(now)), nil
	case c.inbox[0].data == nil:
		return 0, 0, io.EOF
	}
	first := &c.inbox[0]
	n = copy(p, first.data)
	if first.data = first.data[n:]; len(first.data) == 0 {
		c.inbox[0], c.inbox = packet{}, c.inbox[1:]
	}
	return n, 0, nil
}

func (c *conn) CloseWrite() error {
	c.send(nil)
	return nil
}

func (c *conn) Close() error {
	c.change(func() { c.closed, c.inbox = true, nil })
	return c.CloseWrite()
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.change(func() { c.deadline = t })
	return nil
}

func (c *conn) SetDeadline(t time.Time) error         { return c.SetReadDeadline(t) }
func (c *conn) SetWriteDeadline(time.Time) error      { return nil }
func (c *conn) LocalAddr() net.Addr                   { return c.addr }
func (c *conn) RemoteAddr() net.Addr                  { return c.peer.addr }
func (c *conn) SyscallConn() (syscall.RawConn, error) { return nil, errors.ErrUnsupported }
