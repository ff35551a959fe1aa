package link

import (
	"io"
	"sync"
)

// A large body is read into buffers of firstTier bytes, then four times that, and so on.
const (
	firstTier = 16 << 10
	tierShift = 2
)

// tiers pools buffers by size, up to the 4 GiB that a header can state. In one pool, a body that has
// barely begun could be handed the largest buffer ever used.
var tiers [10]sync.Pool

// largeBody is a body too large for the read buffer. Its memory grows with the bytes that have
// arrived, never with what the header claims, so a peer that stalls holds little.
type largeBody struct {
	buf  *[]byte
	tier int
}

func (b *largeBody) read(r io.Reader, size int) ([]byte, error) {
	var got []byte
	for tier := 0; len(got) < size; tier++ {
		next, _ := tiers[tier].Get().(*[]byte)
		if next == nil {
			next = new(make([]byte, firstTier<<(tierShift*tier)))
		}
		have := copy(*next, got)
		b.release()
		b.buf, b.tier = next, tier
		got = (*next)[:min(size, len(*next))]
		if _, err := io.ReadFull(r, got[have:]); err != nil {
			b.release()
			return nil, err
		}
	}
	return got, nil
}

func (b *largeBody) release() {
	if b.buf != nil {
		tiers[b.tier].Put(b.buf)
		b.buf = nil
	}
}
