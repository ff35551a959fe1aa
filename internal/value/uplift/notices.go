package uplift

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/token"
)

// maxUnnoticed bounds the blocks and records that wait to be judged, at up to 250 bytes each.
const maxUnnoticed = 1 << 20

// notices tells an outcome that overtook its notice from one whose notice was lost.
//
// Where silence is zero, a time without notices leaves only the requests that had an outcome, and
// those are no fair sample. IDs show such a time: a client gives each block of them out in order,
// so an outcome's neighbors are all there unless notices were lost.
type notices struct {
	blocks  map[token.ID]*idBlock // by first ID; those that are not whole
	waiting int
}

// An idBlock has a bit for each ID.
type idBlock struct {
	known, noticed uint64
	unnoticed      []Record
}

// add takes the first news of an assignment, and passes it to judged now or later.
func (n *notices) add(r *Record, judged func(r *Record, fair bool)) {
	id, place := r.ID.Block()
	b := entry(n.blocks, id)
	if b.known |= 1 << place; r.HasOutcome {
		b.unnoticed = append(b.unnoticed, *r)
		n.waiting++
	} else {
		b.noticed |= 1 << place
		judged(r, true)
	}
	if bits.OnesCount64(b.known) == token.IDsInBlock {
		n.settle(id, judged)
	}
	if n.waiting+len(n.blocks) > maxUnnoticed {
		n.settleAll(judged)
	}
}

func (n *notices) settleAll(judged func(r *Record, fair bool)) {
	for _, id := range slices.SortedFunc(maps.Keys(n.blocks), token.ID.Compare) {
		n.settle(id, judged)
	}
}

// settle takes a record for fair if it is in an unbroken run of IDs that has a notice, or that
// starts its block and is all of it so far.
func (n *notices) settle(id token.ID, judged func(r *Record, fair bool)) {
	b := n.blocks[id]
	fair := b.noticed
	if b.known&(b.known+1) == 0 {
		fair = b.known
	}
	for before := uint64(0); fair != before; {
		before, fair = fair, (fair|fair<<1|fair>>1)&b.known
	}
	for i := range b.unnoticed {
		_, place := b.unnoticed[i].ID.Block()
		judged(&b.unnoticed[i], fair&(1<<place) != 0)
	}
	n.waiting -= len(b.unnoticed)
	delete(n.blocks, id)
}
