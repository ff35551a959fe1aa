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
	blocks map[token.ID]*idBlock // by first ID; those that are not whole
	// whole has a bit for each of the others, since a named outcome may come long after them.
	whole   map[token.ID]uint64
	waiting int
}

// An idBlock has a bit for each ID.
type idBlock struct {
	known, answered uint64
	unnoticed       []Record
}

// add passes a record to judged, now or later.
func (n *notices) add(r *Record, judged func(r *Record, fair bool)) {
	id, place := r.ID.Block()
	number := id.Seq / token.IDsInBlock
	word, bit := token.ID{Source: id.Source, Seq: number / 64}, uint64(1)<<(number%64)
	if !r.First && n.blocks[id] == nil && (r.Noticed() || n.whole[word]&bit != 0) {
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
	if r.Noticed() {
		judged(r, true)
	} else {
		b.unnoticed = append(b.unnoticed, *r)
		n.waiting++
	}
	if bits.OnesCount64(b.known) == token.IDsInBlock {
		n.whole[word] |= bit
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

// FairIDs says which IDs of a block are from a time whose notices arrived, given those that are known and those that
// have the outcome with no name. They are in an unbroken run in which some request has only a notice, or that starts the block and is all of it so far.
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
	fair := FairIDs(b.known, b.answered)
	for i := range b.unnoticed {
		_, place := b.unnoticed[i].ID.Block()
		judged(&b.unnoticed[i], fair&(1<<place) != 0)
	}
	n.waiting -= len(b.unnoticed)
	delete(n.blocks, id)
}
