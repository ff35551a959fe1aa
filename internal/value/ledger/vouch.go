package ledger

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A notice that its outcome has overtaken is not stored, and readers tell that from a lost one by the IDs around it.
// Where a prune or the start of a period has cut a block of IDs, only the seen set still can. A voucher gives such outcomes their notices back.
type voucher struct {
	store *store
	from  int64
	// begun has a bit for each block whose first ID the reader has had.
	begun map[token.ID]uint64
	held  block.Block
}

// Outcomes are held in case their blocks' first IDs are only late. Past mostHeld, some get notices that they do not need.
const mostHeld = 1 << 15

// newVoucher is for a reader of the rows that were issued since a time. It is nil if that reader gets every row.
func (s *store) newVoucher(since int64) *voucher {
	if from := max(since, s.doomedBefore, s.meta.PrunedBefore); from > 0 {
		return &voucher{store: s, from: from, begun: map[token.ID]uint64{}}
	}
	return nil
}

func bitOfBlock(id token.ID) (word token.ID, bit uint64) {
	first, _ := id.Block()
	number := first.Seq / token.IDsInBlock
	return token.ID{Source: first.Source, Seq: number / 64}, 1 << (number % 64)
}

// isCut reports whether the reader has yet to get the first ID of an ID's block.
func (v *voucher) isCut(id token.ID) bool {
	word, bit := bitOfBlock(id)
	return v.begun[word]&bit == 0
}

// hold takes the outcomes out of a block that may need their notices. It takes none where the seen set cannot be read.
func (v *voucher) hold(db pebble.Reader, b *block.Block) (failed error) {
	if v == nil {
		return nil
	}
	for i := range b.Rows {
		if _, place := b.Rows[i].ID.Block(); place == 0 && int64(b.Rows[i].Issued) >= v.from {
			word, bit := bitOfBlock(b.Rows[i].ID)
			v.begun[word] |= bit
		}
	}
	held := b.Slice(0, 0)
	held.Rows = nil
	b.Rows = slices.DeleteFunc(b.Rows, func(row block.Row) bool {
		if !row.First() || !row.HasOutcome() || int64(row.Issued) < v.from || !v.isCut(row.ID) {
			return false
		}
		first, place := row.ID.Block()
		fair, _, err := v.store.seen.judgeBlock(db, first)
		if failed = cmp.Or(failed, err); fair>>place&1 == 0 {
			return false
		}
		held.Rows = append(held.Rows, row)
		return true
	})
	v.store.trim()
	return cmp.Or(failed, held.Each(func(r *uplift.Record) error {
		v.held.Add(r)
		return nil
	}))
}

// release gives the held outcomes, after the notices of those whose blocks are still cut. Before the end, it waits until they are many.
func (v *voucher) release(atEnd bool, give func(*block.Block) error) error {
	if v == nil || len(v.held.Rows) == 0 || !atEnd && max(len(v.held.Rows), v.held.Cells()) < mostHeld {
		return nil
	}
	var notices []block.Row
	for i := range v.held.Rows {
		if row := &v.held.Rows[i]; v.isCut(row.ID) {
			notices = append(notices, row.Notice())
			row.SetFirst(false)
		}
	}
	v.held.Rows = append(notices, v.held.Rows...)
	defer v.held.Reset()
	return give(&v.held)
}
