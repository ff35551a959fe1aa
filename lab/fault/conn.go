package fault

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// conn is a dialed connection with a line in each direction. What arrives is
// passed through an in-memory pipe, which gives reads their deadlines.
type conn struct {
	net.Conn
	self, peer string
	arrivals   net.Conn
	out, in    *line
	// unborn means that the link has been cut ever since the dial. A real
	// connection would not have been made, so closing it holds nothing back.
	unborn atomic.Bool
	closed atomic.Bool
	forget func()
}

func newConn(inner net.Conn, self, peer string, seed uint64) *conn {
	arrivals, feed := net.Pipe()
	c := &conn{Conn: inner, self: self, peer: peer, arrivals: arrivals}
	c.out = &line{sink: socket{c}, rnd: rand.New(rand.NewPCG(seed, 0))}
	c.in = &line{sink: feed, rnd: rand.New(rand.NewPCG(seed, 1))}
	return c
}

// start begins reading. It calls forget once the socket is closed.
func (c *conn) start(forget func()) {
	c.forget = sync.OnceFunc(forget)
	c.unborn.Store(c.out.isCut() || c.in.isCut())
	go func() {
		// Hiding the socket's WriteTo keeps the copy on this small buffer.
		_, _ = io.CopyBuffer(c.in, struct{ io.Reader }{c.Conn}, make([]byte, 16<<10))
		_ = c.in.Close()
	}()
}

func (c *conn) set(out, in Condition) {
	if !out.Cut && !in.Cut {
		c.unborn.Store(false)
	}
	if outBroken, inBroken := c.out.set(out), c.in.set(in); outBroken || inBroken {
		go c.reset() // The network's lock is held, and closing takes it.
	}
}

func (c *conn) reset() {
	_ = c.in.sink.Close()
	_ = c.out.sink.Close()
}

func (c *conn) Read(p []byte) (int, error) { return c.arrivals.Read(p) }

func (c *conn) Write(p []byte) (int, error) {
	if c.closed.Load() {
		return 0, net.ErrClosed
	}
	return c.out.Write(p)
}

// Close ends reads at once. The peer hears of it only when the link lets it.
func (c *conn) Close() error {
	if c.closed.Swap(true) {
		return nil
	}
	_ = c.arrivals.Close()
	if c.unborn.Load() {
		return c.out.sink.Close()
	}
	return c.out.Close()
}

func (c *conn) SetReadDeadline(t time.Time) error { return c.arrivals.SetReadDeadline(t) }

func (c *conn) SetDeadline(t time.Time) error {
	return errors.Join(c.SetReadDeadline(t), c.SetWriteDeadline(t))
}

// socket is the far end of a connection's outgoing line.
type socket struct{ c *conn }

func (s socket) Write(p []byte) (int, error) { return s.c.Conn.Write(p) }

func (s socket) Close() error {
	s.c.forget()
	return s.c.Conn.Close()
}
