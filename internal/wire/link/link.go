// Package link frames messages on a connection from package transport. A frame
// is a four-byte little-endian length, a kind byte, and that many bytes of body.
package link

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/transport"
)

const (
	headerSize = 5
	// readBuffer is small because a relay holds thousands of idle links. Larger
	// bodies are read straight into a pooled buffer.
	readBuffer = 4096
	// wideBuffer is for a link that has filled its readBuffer, so that a burst takes one read.
	wideBuffer = 32 << 10
)

// ErrTooLarge means that a frame is over the link's limit. Sending one leaves
// the link usable; receiving one does not.
var ErrTooLarge = errors.New("message is too large")

var frames = sync.Pool{New: func() any { return new([]byte) }}

// Conn is one framed connection. Any goroutine may send; one may receive.
type Conn struct {
	conn  net.Conn
	in    *bufio.Reader
	max   int
	whole arriving
	block *Block // that of the last frame, if it has one
}

// New frames conn, with bodies of at most maxFrame bytes either way.
func New(conn net.Conn, maxFrame int) *Conn {
	return &Conn{conn: conn, in: bufio.NewReaderSize(conn, readBuffer), max: maxFrame}
}

// Send writes one frame whose body is the parts joined. It does not keep them.
func (c *Conn) Send(kind byte, parts ...[]byte) error {
	return c.SendFunc(kind, func(b []byte) ([]byte, error) {
		for _, p := range parts {
			b = append(b, p...)
		}
		return b, nil
	})
}

// SendProto writes one frame whose body is m.
func (c *Conn) SendProto(kind byte, m proto.Message) error { return c.SendFunc(kind, marshal(m)) }

func marshal(m proto.Message) func([]byte) ([]byte, error) {
	return func(b []byte) ([]byte, error) { return proto.MarshalOptions{}.MarshalAppend(b, m) }
}

// SendFunc writes one frame whose body is what appendBody appends.
func (c *Conn) SendFunc(kind byte, appendBody func([]byte) ([]byte, error)) error {
	buf := emptyFrames()
	defer frames.Put(buf)
	if err := c.appendFrame(buf, kind, appendBody); err != nil {
		return err
	}
	_, err := c.conn.Write(*buf)
	return err
}

// Frame is a message that is yet to be sent.
type Frame struct {
	Kind byte
	Body proto.Message
}

// SendAll sends frames in one write, or none of them.
func (c *Conn) SendAll(all ...Frame) error {
	buf := emptyFrames()
	defer frames.Put(buf)
	for _, f := range all {
		if err := c.appendFrame(buf, f.Kind, marshal(f.Body)); err != nil {
			return err
		}
	}
	_, err := c.conn.Write(*buf)
	return err
}

func emptyFrames() *[]byte {
	buf := frames.Get().(*[]byte)
	*buf = (*buf)[:0]
	return buf
}

// appendFrame leaves buf as it was if it fails.
func (c *Conn) appendFrame(buf *[]byte, kind byte, appendBody func([]byte) ([]byte, error)) error {
	start := len(*buf)
	b, err := appendBody(append(*buf, 0, 0, 0, 0, kind))
	if err != nil {
		return err
	}
	size := len(b) - start - headerSize
	if size > c.max {
		return c.tooLarge(uint64(size))
	}
	binary.LittleEndian.PutUint32(b[start:], uint32(size))
	*buf = b
	return nil
}

// Receive waits for the next frame. The body is valid until the next Receive.
func (c *Conn) Receive() (kind byte, body []byte, err error) {
	c.UseBlocks()
	c.releaseBlock() // An idle link keeps no buffer.
	kind, size, err := c.readHeader()
	if err == nil {
		body, _, err = c.readBody(size)
	}
	if err != nil {
		return 0, nil, err
	}
	return kind, slices.Clip(body), nil
}

func (c *Conn) readHeader() (kind byte, size int, err error) {
	header, err := c.buffered(headerSize)
	if err != nil {
		return 0, 0, err
	}
	claimed := uint64(binary.LittleEndian.Uint32(header))
	if claimed > uint64(c.max) {
		return 0, 0, c.tooLarge(claimed)
	}
	return header[4], int(claimed), nil
}

// buffered takes the next bytes, which must fit in the read buffer. They are valid until the next read.
func (c *Conn) buffered(size int) ([]byte, error) {
	b, err := c.in.Peek(size)
	if err == nil {
		_, _ = c.in.Discard(size) // Peek has shown that they are there.
	}
	return b, err
}

// widen gives the link a wideBuffer if the frame just received, and what came with it, filled the present one.
func (c *Conn) widen(body int) {
	if c.in.Size() < wideBuffer && body <= wideBuffer && headerSize+body+c.in.Buffered() >= readBuffer {
		c.in = bufio.NewReaderSize(c.in, wideBuffer) // Once the old one is empty, reads pass it by.
	}
}

// Holds reports whether the next Receive will return a frame of this kind without waiting. Only the receiver may call it.
func (c *Conn) Holds(kind byte) bool {
	next, _ := c.in.Peek(c.in.Buffered())
	return len(next) >= headerSize && next[4] == kind && uint64(binary.LittleEndian.Uint32(next)) <= uint64(len(next)-headerSize)
}

// Buffered reports whether more has already been read. Only the receiver may call it.
func (c *Conn) Buffered() bool { return c.in.Buffered() > 0 }

// Unread is transport.Unread. Any goroutine may call it.
func (c *Conn) Unread() bool { return transport.Unread(c.conn) }

func (c *Conn) tooLarge(size uint64) error {
	return fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, size, c.max)
}

// Close closes the connection, which ends a Receive in progress.
func (c *Conn) Close() error { return c.conn.Close() }
