package front

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"
	"unicode"

	"golang.org/x/net/http/httpguts"
)

// callerConn is a caller's connection as net/http sees it. It never hands over more than a line, or the rest
// of a body of known length. So net/http reads nothing ahead, and it is known here which bytes are a head's.
type callerConn struct {
	*end
	in     *bufio.Reader
	closed chan struct{}
	close  sync.Once

	inBody, stopped atomic.Bool
	bodyLeft        atomic.Int64
	mask            mask
	head            atomic.Pointer[[]byte] // as it has arrived. net/http may be reading on when the handler takes it.
	// answered is set once the answer in hand has been ended without net/http, whose own ending is then dropped.
	answered atomic.Bool
	// next is set when another request begins during the one in hand, and onNext is then called.
	next   atomic.Bool
	onNext atomic.Pointer[context.CancelFunc]
}

func newCallerConn(caller *end, from io.Reader) *callerConn {
	c := &callerConn{end: caller, in: bufio.NewReader(from), closed: make(chan struct{})}
	c.head.Store(new([]byte))
	return c
}

func (c *callerConn) beginHead() { c.inBody.Store(false) }

// beginBody takes a negative length for a chunked body.
func (c *callerConn) beginBody(length int64) {
	c.inBody.Store(true)
	c.answered.Store(false)
	c.bodyLeft.Store(length)
}

// stopReading gives up on the request in hand, so that its rest is not taken for another.
func (c *callerConn) stopReading() {
	c.stopped.Store(true)
	_ = c.SetReadDeadline(time.Now())
}

func (c *callerConn) Read(p []byte) (int, error) {
	if c.stopped.Load() {
		return 0, io.EOF
	}
	if left := c.bodyLeft.Load(); left > 0 {
		n, err := c.in.Read(p[:min(int64(len(p)), left)])
		c.bodyLeft.Add(int64(-n))
		return n, err
	}
	if _, err := c.in.Peek(1); err != nil {
		return 0, err
	}
	line, _ := c.in.Peek(min(len(p), c.in.Buffered()))
	if i := bytes.IndexByte(line, '\n'); i >= 0 {
		line = line[:i+1]
	}
	n, err := c.in.Read(p[:len(line)])
	if !c.inBody.Load() {
		c.mask.apply(p[:n])
		head := c.head.Load()
		c.head.CompareAndSwap(head, new(append(*head, p[:n]...)))
	}
	// After a whole request, net/http watches for a close by reading one byte. Old clients end a body with a line break.
	if c.next.Store(len(p) == 1 && p[0] != '\r' && p[0] != '\n'); c.next.Load() {
		if notify := c.onNext.Load(); notify != nil {
			(*notify)()
		}
	}
	return n, err
}

func (c *callerConn) Write(p []byte) (int, error) {
	if c.answered.Load() {
		return len(p), nil
	}
	return c.end.Write(p)
}

// CloseWrite lets net/http deliver an answer to a caller that is still uploading.
func (c *callerConn) CloseWrite() error {
	c.pass(io.EOF)
	return nil
}

// Close ends the connection cleanly. The socket is closed by whoever accepted it.
func (c *callerConn) Close() error {
	c.close.Do(func() {
		c.pass(io.EOF)
		close(c.closed)
	})
	return nil
}

// mask replaces the bytes of Ebb's headers for which net/http would refuse the request. They stay invalid to Ebb.
type mask struct {
	column        int
	ours, inValue bool
}

func (m *mask) apply(head []byte) {
	for i, b := range head {
		if m.column == 0 && (b == ' ' || b == '\t') { // The line continues the last.
			m.column = len(headerPrefix)
		} else if m.column == 0 {
			m.ours, m.inValue = true, false
		}
		switch {
		case b == '\n':
			m.column = -1
		case m.column < len(headerPrefix):
			m.ours = m.ours && unicode.ToLower(rune(b)) == unicode.ToLower(rune(headerPrefix[m.column]))
		case !m.ours, b == '\r' && (i+1 == len(head) || head[i+1] == '\n'):
		case b == ':':
			m.inValue = true
		case !m.inValue && !httpguts.IsTokenRune(rune(b)):
			head[i] = '_'
		case b < ' ' && b != '\t' || b == unicode.MaxASCII:
			head[i] = 0xff
		}
		m.column++
	}
}

// soleListener hands out one connection, and is closed when that is.
type soleListener struct {
	conn     *callerConn
	accepted bool
}

func (l *soleListener) Accept() (net.Conn, error) {
	if !l.accepted {
		l.accepted = true
		return l.conn, nil
	}
	<-l.conn.closed
	return nil, net.ErrClosed
}

func (l *soleListener) Addr() net.Addr { return l.conn.LocalAddr() }
func (*soleListener) Close() error     { return nil }
