package transport

import (
	"net"
	"sync"
)

// maxUnsent is how much of a bulk write the kernel may hold before sending it. What is written next waits behind that.
const maxUnsent = 256 << 10

var gathered = sync.Pool{New: func() any { return new([]byte) }}

// WriteBulk writes the parts in one system call if the kernel has room, and otherwise waits for
// it. Closing the connection ends the wait. Only one goroutine may write meanwhile, and Flushed must have returned.
func WriteBulk(conn net.Conn, parts net.Buffers) error {
	c := beneath(conn)
	if c == nil {
		_, err := parts.WriteTo(conn)
		return err
	}
	c.limitUnsent.Do(func() { limitUnsent(c.raw, maxUnsent) })
	if conn == net.Conn(c) {
		c.mu.Lock()
		defer c.mu.Unlock()
		return c.writeWaitingLocked(parts)
	}
	// TLS would make a system call for each 16 KiB.
	records := gathered.Get().(*[]byte)
	defer gathered.Put(records)
	*records = (*records)[:0]
	c.mu.Lock()
	c.gathering = records
	c.mu.Unlock()
	_, err := parts.WriteTo(conn)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gathering = nil; err != nil {
		return err
	}
	return c.writeWaitingLocked(net.Buffers{*records})
}

// writeWaitingLocked lets go of the lock while it waits. Other writes then join the backlog.
func (c *nonblocking) writeWaitingLocked(parts net.Buffers) (err error) {
	if c.err != nil || c.flushing >= 0 { // TLS or a Wrap has written by itself since Flushed.
		for i := 0; i < len(parts) && err == nil; i++ {
			err = c.writeLocked(parts[i])
		}
		return err
	}
	if c.isUnwatched() {
		c.err = c.raw.Write(func(fd uintptr) bool {
			parts = skip(parts, rawWritev(fd, parts))
			return true
		})
		if c.err != nil || len(parts) == 0 {
			return c.err
		}
	}
	c.flushing, c.flushed, c.waiting = 0, make(chan struct{}), true
	c.mu.Unlock()
	_, err = parts.WriteTo(c.Conn)
	c.mu.Lock()
	if c.waiting = false; err != nil {
		c.backlog, c.err = nil, err
	}
	c.flushLocked()
	return c.err
}

func skip(parts net.Buffers, n int) net.Buffers {
	for ; len(parts) > 0 && n >= len(parts[0]); parts = parts[1:] {
		n -= len(parts[0])
	}
	if len(parts) > 0 {
		parts[0] = parts[0][n:]
	}
	return parts
}
