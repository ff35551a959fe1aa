package desk

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/dispatch"
	"github.com/lanternfeed/ebb/internal/wire/link"
)

// loans is the memory of the large frames that a cell's parts still use.
type loans []loan

type loan struct {
	block *link.Block
	to    dispatch.Holder
}

func (l *loans) lend(block *link.Block, to dispatch.Holder) { *l = append(*l, loan{block.Hold(), to}) }

// holdFor holds the blocks that a frame with this payload needs until it has been written.
func (l *loans) holdFor(call []byte, replies [][]byte) (held []*link.Block) {
	for _, lent := range *l {
		if lent.block.Contains(call) || slices.ContainsFunc(replies, lent.block.Contains) {
			held = append(held, lent.block.Hold())
		}
	}
	return held
}

// recall releases the blocks of parts that have ended.
func (l *loans) recall() {
	*l = slices.DeleteFunc(*l, func(lent loan) bool {
		ended := !lent.to.Holds()
		if ended {
			lent.block.Release()
		}
		return ended
	})
}
