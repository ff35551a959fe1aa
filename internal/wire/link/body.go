package link

import (
	"io"
	"sync"
	"sync/atomic"
)

// A large body is read into buffers of firstTier bytes, then four times that, and so on.
const (
	firstTier = 16 << 10
	tierShift = 2
)

// tiers pools buffers by size, up to the 4 GiB that a header can state. In one pool, a body that has
// barely begun could be handed the largest buffer ever used.
var tiers [10]sync.Pool

// spares keeps one buffer of each size up to 1 MiB ahead of tiers. A sync.Pool keeps one for each
// processor, so a single reader that moves among them would leave a set behind on each.
var spares [4]atomic.Pointer[[]byte]

func takeBuffer(tier int) *[]byte {
	if tier < len(spares) {
		if buf := spares[tier].Swap(nil); buf != nil {
			return buf
		}
	}
	if buf, ok := tiers[tier].Get().(*[]byte); ok {
		return buf
	}
	return new(make([]byte, firstTier<<(tierShift*tier)))
}

// largeBody is a body too large for the read buffer. Its memory grows with the bytes that have
// arrived, never with what the header claims, so a peer that stalls holds little.
type largeBody struct {
	buf  *[]byte
	tier int
}

func (b *largeBody) read(r io.Reader, size int) ([]byte, error) {
	var got []byte
	for tier := 0; len(got) < size; tier++ {
		next := takeBuffer(tier)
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
		if b.tier >= len(spares) || !spares[b.tier].CompareAndSwap(nil, b.buf) {
			tiers[b.tier].Put(b.buf)
		}
		b.buf = nil
	}
}
