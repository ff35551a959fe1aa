package transport

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lanternfeed/ebb/internal/base/virtual"
)

// MaxBacklog is how many bytes a connection holds for a peer that is not
// reading, beyond the kernel's own buffer.
const MaxBacklog = 8 << 20

// closeLinger bounds how long Close keeps trying to deliver a backlog.
const closeLinger = time.Second

// ErrBacklog is returned by Write once the peer has fallen MaxBacklog behind.
// The connection is closed.
var ErrBacklog = errors.New("transport: peer is not reading")

// nonblocking is a connection whose Write never waits for the peer. It writes
// on the caller's goroutine while the kernel has room, which costs no hand-off,
// and otherwise keeps the bytes for a goroutine that lives until they are sent.
type nonblocking struct {
	net.Conn
	raw syscall.RawConn
	try func(fd uintptr) bool // writeOnce, bound once so that Write does not allocate

	unwatched, followsPulse atomic.Bool

	tryRead func(fd uintptr) bool // readOnce
	readMu  sync.Mutex
	reading reading

	mu       sync.Mutex
	unsent   []byte        // what writeOnce has left of the current Write
	backlog  []byte        // accepted, and not yet handed to flush
	flushing int           // bytes that flush is writing; -1 when it is not running
	err      error         // sticky
	flushed  chan struct{} // closed when the last flush to start has ended

	// For WriteBulk:
	gathering   *[]byte // If set, Write only appends to it.
	waiting     bool
	limitUnsent sync.Once
}

func newNonblocking(c net.Conn) (net.Conn, error) {
	if virtual.On() {
		return c, nil
	}
	raw, err := c.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, c.Close())
	}
	n := &nonblocking{Conn: c, raw: raw, flushing: -1}
	n.try, n.tryRead = n.writeOnce, n.readOnce
	return n, nil
}

func (c *nonblocking) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gathering != nil {
		*c.gathering = append(*c.gathering, p...)
	} else if err := c.writeLocked(p); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (c *nonblocking) writeLocked(p []byte) error {
	c.unsent = p
	if c.err == nil && c.flushing < 0 {
		c.err = c.raw.Write(c.try)
	}
	rest := c.unsent
	c.unsent = nil
	if c.err == nil && c.flushing+len(c.backlog)+len(rest) > MaxBacklog {
		c.err = ErrBacklog
		_ = c.Conn.Close()
	}
	if c.err != nil {
		return c.err
	}
	c.backlog = append(c.backlog, rest...)
	if len(rest) > 0 && c.flushing < 0 {
		c.flushing, c.flushed = 0, make(chan struct{})
		go c.flush()
	}
	return nil
}

// writeOnce leaves errors to flush, which meets them again and names them.
func (c *nonblocking) writeOnce(fd uintptr) bool {
	if c.isUnwatched() && len(c.unsent) <= maxUnwatched {
		c.unsent = c.unsent[rawWrite(fd, c.unsent):]
	} else {
		c.unsent = c.unsent[writeNow(fd, c.unsent):]
	}
	return true
}

func (c *nonblocking) flush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flushLocked()
}

func (c *nonblocking) flushLocked() {
	for len(c.backlog) > 0 {
		p := c.backlog
		c.backlog, c.flushing = nil, len(p)
		c.mu.Unlock()
		_, err := c.Conn.Write(p)
		c.mu.Lock()
		if err != nil {
			c.backlog, c.err = nil, err
		}
	}
	c.flushing = -1
	close(c.flushed)
	if c.err != nil {
		_ = c.Conn.Close()
	}
}

// SetWriteDeadline does nothing, since Write never waits. TLS sets one as it closes, which would
// otherwise cut the backlog off.
func (c *nonblocking) SetWriteDeadline(time.Time) error { return nil }

// SetDeadline applies to reads only.
func (c *nonblocking) SetDeadline(t time.Time) error { return c.SetReadDeadline(t) }

// Close ends reads at once. A backlog gets a moment more to leave.
func (c *nonblocking) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = net.ErrClosed
	if c.flushing < 0 || c.waiting {
		return c.Conn.Close()
	}
	now := time.Now()
	return errors.Join(c.SetReadDeadline(now), c.Conn.SetWriteDeadline(now.Add(closeLinger)))
}
