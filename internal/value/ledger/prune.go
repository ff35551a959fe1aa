package ledger

import (
	"bytes"
	"errors"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
)

// One step of a prune does this much, so that appends behind it in the log wait a few tens of milliseconds at most.
const (
	pruneStepBlocks = 4096
	pruneStepPages  = 16384
)

// debris is the blocks in [from, to), whose old contents stay on disk until they are compacted.
type debris struct {
	from, to uint64
	copied   bool            // It is one block, and what is kept of it has been written again.
	keys     pebble.KeyRange // If set, it is these keys of another table instead.
}

// upTo is the debris of t's keys before a number.
func (t table) upTo(number uint64) debris {
	return debris{keys: pebble.KeyRange{Start: t.key(), End: t.key(number)}}
}

// sumsBefore is the debris of the tallies that go with the records from before a time.
func sumsBefore(before int64) []debris {
	hour, five := uint64(hourly.number(before)), uint64(fine.number(before))
	return []debris{
		tableTallies.upTo(hour), tableHeads.upTo(hour), tableFiled.upTo(hour), tableDays.upTo(hour + 1), tableFine.upTo(five),
		{keys: pebble.KeyRange{Start: tableFiled.key(uint64(fine.firstNumber)), End: tableFiled.key(five + 1)}},
	}
}

// prune does one step of deleting all that was issued before a time, and returns where to go on.
// The first step refuses such tokens from then on, since the seen set is about to forget them.
func (s *store) prune(db pebble.Reader, batch *pebble.Batch, before int64, cursor []byte) (rows int64, next []byte, err error) {
	if before > s.doomedBefore {
		err := errors.Join(deleteDays(batch, s.doomedBefore, before), fine.deleteBefore(batch, before), hourly.deleteBefore(batch, before), s.pruneRuns(db, batch, before))
		s.doomedBefore, s.debris = before, append(s.debris, sumsBefore(before)...)
		if err := errors.Join(err, batch.Set(tableDoomed.key(), encode(&before), nil)); err != nil {
			return 0, nil, err
		}
	}
	switch {
	case len(cursor) == 0 || before > s.meta.PrunedBefore:
		s.meta.PrunedBefore = max(s.meta.PrunedBefore, before)
		return 0, tableSummaries.key(), s.checkpoint(batch)
	case table(cursor[0]) == tableSummaries:
		had := s.meta.Counts.Rows
		next, err = s.pruneBlocks(db, batch, before, cursor)
		return had - s.meta.Counts.Rows, next, err
	case table(cursor[0]) == tableSeen:
		next, err = prunePages(db, batch, before, cursor)
	}
	return 0, next, err
}

// pruneBlocks deletes neighbors with one range, which lets pebble drop whole files without needing space to rewrite them.
func (s *store) pruneBlocks(db pebble.Reader, batch *pebble.Batch, before int64, cursor []byte) (next []byte, err error) {
	var from, to uint64 // The run of blocks to delete.
	endRun := func() error {
		if from == to {
			return nil
		}
		defer func() { from = to }()
		s.debris = append(s.debris, debris{from: from, to: to})
		return errors.Join(batch.DeleteRange(tableBlocks.key(from), tableBlocks.key(to), nil),
			batch.DeleteRange(tableSummaries.key(from), tableSummaries.key(to), nil))
	}
	next, left := tableSeen.key(), pruneStepBlocks
	err = tableSummaries.each(db, cursor, func(key, value []byte) error {
		if left--; left < 0 {
			next = bytes.Clone(key)
			return io.EOF
		}
		var sum summary
		if err := decode(&sum)(value); err != nil {
			return err
		}
		number := be.Uint64(key[1:])
		switch {
		case sum.Newest < before:
			if from == to {
				from = number
			}
			to = number + 1
			s.meta.Counts.add(-1, sum.Counts)
			return nil
		case sum.Oldest < before:
			left = 0
			s.meta.Counts.add(-1, sum.Counts)
			return errors.Join(endRun(), s.rewriteBlock(db, batch, number, before))
		default:
			return endRun()
		}
	})
	return next, errors.Join(err, endRun())
}

func (s *store) rewriteBlock(db pebble.Reader, batch *pebble.Batch, number uint64, before int64) error {
	var b block.Block
	if err := get(db, tableBlocks.key(number), b.Decode); err != nil {
		return err
	}
	b.Rows = slices.DeleteFunc(b.Rows, func(r block.Row) bool { return int64(r.Issued) < before })
	b.Dropped = slices.DeleteFunc(b.Dropped, func(issued uint32) bool { return int64(issued) < before })
	s.meta.Counts.add(1, summarize(&b).Counts)
	s.debris = append(s.debris, debris{from: number, to: number + 1, copied: true})
	return writeBlock(batch, number, &b)
}

// prunePages leaves the pages in memory alone. Their extra bits are for tokens that are now refused.
func prunePages(db pebble.Reader, batch *pebble.Batch, before int64, cursor []byte) (next []byte, err error) {
	left := pruneStepPages
	err = tableSeen.each(db, cursor, func(key, value []byte) error {
		if left--; left < 0 {
			next = bytes.Clone(key)
			return io.EOF
		}
		var p page
		if err := p.decode(value); err != nil || int64(p.newest) >= before {
			return err
		}
		return batch.Delete(key, nil)
	})
	return next, err
}
