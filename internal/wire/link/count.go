package link

import "encoding/binary"

// Counter finds where frames begin in one direction of a connection, for whoever
// sees only its bytes. The zero value is at the start. It is not safe for concurrent use.
type Counter struct {
	header [headerSize]byte
	filled int
	body   int // bytes of the present frame that are yet to come
}

// Count takes the next bytes, and returns how many frames' headers end in them.
func (c *Counter) Count(p []byte) (frames int) {
	for len(p) > c.body {
		n := copy(c.header[c.filled:], p[c.body:])
		p, c.body, c.filled = p[c.body+n:], 0, c.filled+n
		if c.filled == headerSize {
			frames, c.filled, c.body = frames+1, 0, int(binary.LittleEndian.Uint32(c.header[:]))
		}
	}
	c.body -= len(p)
	return frames
}
