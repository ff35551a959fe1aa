package uplift

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/lanternfeed/ebb/internal/value/token"
)

// maxUnnoticed bounds the records that wait to be judged, at about 300 bytes each, and maxBlocks the blocks that are not whole, at 100.
const maxUnnoticed, maxBlocks = 1 << 19, 1 << 21

// notices tells an outcome that overtook its notice from one whose notice was lost.
//
// Where silence is zero, a time without notices leaves only the requests that had an outcome, and
// those are no fair sample. IDs show such a time: a client gives each block of them out in order,
// so an outcome's neighbors are all there unless notices were lost.
type notices struct {
	blocks map[token.ID]*idBlock // by first ID; those that are not whole
	// whole has a bit for each of the others, since a named outcome may come long after them.
	whole   map[token.ID]uint64
	waiting int
	// hasty says that some records were judged before all had come, for want of room.
	hasty bool
}

// An idBlock has a bit for each ID.
type idBlock struct {
	known, answered, noticed, byName uint64
	unnoticed                        []Record
}

// add passes a record to judged, now or later.
func (n *notices) add(r *Record, judged func(r *Record, fair bool)) {
	id, place := r.ID.Block()
	number := id.Seq / token.IDsInBlock
	word, bit := token.ID{Source: id.Source, Seq: number / 64}, uint64(1)<<(number%64)
	if n.blocks[id] == nil && (!r.First && r.Noticed(false) || n.whole[word]&bit != 0) {
		judged(r, true)
		return
	}
	b := entry(n.blocks, id)
	if r.First {
		b.known |= 1 << place
	}
	if r.HasOutcome && r.Name == "" {
		b.answered |= 1 << place
	}
	if r.First && r.Name != "" {
		b.byName |= 1 << place
	}
	if b.noticed>>place&1 != 0 || r.Noticed(b.byName>>place&1 != 0) {
		b.noticed |= 1 << place
		judged(r, true)
	} else {
		b.unnoticed = append(b.unnoticed, *r)
		n.waiting++
	}
	if bits.OnesCount64(b.known) == token.IDsInBlock {
		n.whole[word] |= bit
		n.settle(id, judged)
		delete(n.blocks, id)
	}
	if n.waiting > maxUnnoticed {
		n.hasty = true
		n.settleAll(judged)
	}
	if len(n.blocks) > maxBlocks {
		n.settleAll(judged)
		clear(n.blocks)
	}
}

func (n *notices) settleAll(judged func(r *Record, fair bool)) {
	for _, id := range slices.SortedFunc(maps.Keys(n.blocks), token.ID.Compare) {
		n.settle(id, judged)
	}
}

// FairIDs says which IDs of a block are from a time whose notices arrived, given those that are known and those that
// have the outcome with no name or were first known by a named one.
// They are in an unbroken run in which some request has only a notice, or that starts the block and is all of it so far.
func FairIDs(known, answered uint64) (fair uint64) {
	if known&(known+1) == 0 {
		return known
	}
	fair = known &^ answered
	for before := uint64(0); fair != before; {
		before, fair = fair, (fair|fair<<1|fair>>1)&known
	}
	return fair
}

func (n *notices) settle(id token.ID, judged func(r *Record, fair bool)) {
	b := n.blocks[id]
	fair := b.noticed | FairIDs(b.known, b.answered|b.byName)
	for i := range b.unnoticed {
		_, place := b.unnoticed[i].ID.Block()
		judged(&b.unnoticed[i], fair&(1<<place) != 0)
	}
	n.waiting -= len(b.unnoticed)
	b.unnoticed = nil
}
