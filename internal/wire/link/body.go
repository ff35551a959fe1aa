package link

import "io"

// firstRoom is the most memory that a body gets before any of it has arrived.
const firstRoom = 16 << 10

// arriving is a frame that is too large for the read buffer.
type arriving struct {
	kind byte
	size int
	body []byte
	// block is the body's. Without useBlocks, a whole body has memory of its own, which its message may keep.
	block     *Block
	useBlocks bool
	// proven is the largest body that the peer has sent whole.
	proven int
}

// read takes n more bytes of the body. Memory grows with what the peer has sent, and not with what
// it claims: to four times what has arrived, and at once to twice its largest body so far.
func (a *arriving) read(r io.Reader, n int) error {
	if len(a.body)+n > a.size {
		return errBadPiece
	}
	for n > 0 {
		have := len(a.body)
		if have == 0 {
			a.grow(min(a.size, firstRoom))
		} else if have == cap(a.body) {
			a.grow(min(a.size, max(4*have, 2*a.proven)))
		}
		a.body = a.body[:min(have+n, cap(a.body))]
		if _, err := io.ReadFull(r, a.body[have:]); err != nil {
			return err
		}
		n -= len(a.body) - have
	}
	return nil
}

func (a *arriving) grow(size int) {
	if old := a.block; old != nil {
		defer old.Release()
	}
	if size == a.size && !a.useBlocks {
		a.block, a.body = nil, append(make([]byte, 0, size), a.body...)
		return
	}
	a.block = newBlock(max(size, firstRoom))
	a.body = append(a.block.memory[:0:size], a.body...)
}

// take returns the body once it is whole, and otherwise nil.
func (a *arriving) take() (body []byte, block *Block) {
	if len(a.body) == a.size {
		body, a.body, a.size, a.proven = a.body, nil, 0, max(a.proven, a.size)
		block, a.block = a.block, nil
	}
	return body, block
}

// readBody reads a frame that is not in pieces. Unless it is large, it lies in the read buffer.
func (c *Conn) readBody(size int) (body []byte, large bool, err error) {
	if size <= c.in.Size() {
		body, err = c.buffered(size)
		return body, false, err
	}
	c.whole.size = size
	err = c.whole.read(c.in, size)
	body, c.block = c.whole.take()
	return body, true, err
}
