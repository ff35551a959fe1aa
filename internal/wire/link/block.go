package link

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

// Block is the memory of one large frame. It is used again once every holder has released it, and
// is left to the garbage collector if one never does.
type Block struct {
	memory  []byte
	holders atomic.Int32
}

// blocks has a pool for each size. There are four sizes to each doubling.
var blocks [4 * 33]sync.Pool

// spares keeps one block of each size up to 1 MiB ahead of blocks. A sync.Pool keeps one for each
// processor, so a single reader that moves among them would leave a set behind on each.
var spares [4*19 + 1]atomic.Pointer[Block]

// blockSize rounds up a size of over 8 bytes.
func blockSize(least int) (size, pool int) {
	shift := bits.Len(uint(least-1)) - 3
	quarters := (least-1)>>shift + 1
	return quarters << shift, 4*shift + quarters
}

func newBlock(least int) *Block {
	size, pool := blockSize(least)
	if pool < len(spares) {
		if b := spares[pool].Swap(nil); b != nil {
			return b.Hold()
		}
	}
	b, ok := blocks[pool].Get().(*Block)
	if !ok {
		b = &Block{memory: make([]byte, size)}
	}
	return b.Hold()
}

// Hold adds a holder. Only a present holder may call it.
func (b *Block) Hold() *Block {
	b.holders.Add(1)
	return b
}

// Release removes a holder, who must not read the memory again.
func (b *Block) Release() {
	if b.holders.Add(-1) == 0 {
		if _, pool := blockSize(len(b.memory)); pool >= len(spares) || !spares[pool].CompareAndSwap(nil, b) {
			blocks[pool].Put(b)
		}
	}
}

// Contains reports whether p lies in the block.
func (b *Block) Contains(p []byte) bool {
	address := func(p []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(p))) }
	return address(p)-address(b.memory) < uintptr(len(b.memory))
}

// UseBlocks makes Converse read large frames into Blocks. A message's fields of bytes are then
// valid only while it is being heard, or its Block is held.
func (c *Conn) UseBlocks() { c.whole.useBlocks = true }

// Block returns that of the frame that is being heard, or nil if it has none.
func (c *Conn) Block() *Block { return c.block }

func (c *Conn) releaseBlock() {
	if c.block != nil {
		c.block.Release()
		c.block = nil
	}
}
