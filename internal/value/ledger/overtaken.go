package ledger

import (
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A request counts for a named outcome only by its notice, because while notices are lost, the requests that have some
// outcome are no fair sample. A notice that the outcome with no name has overtaken is a duplicate, and is not stored.
// So the journal carries it to those estimators, and to an outcome that is held for it, in a side entry, which has no say in where blocks end.

// overtakenName marks such notices in the seen set. No outcome can have that name.
const overtakenName = "-"

// sideKey is that of a side entry, which starts with the number of the entry that follows it. With no number, it is that of
// their count. Both are in the journal's table, so that a checkpoint by any version deletes them together.
func sideKey(number ...uint64) []byte {
	return tableJournal.key(append([]uint64{math.MaxUint64}, number...)...)
}

// hasNotice reports whether an assignment's notice has come.
func (s *seenSet) hasNotice(db pebble.Reader, id token.ID) (bool, error) {
	if p, at, bit, err := s.locate(db, id); err != nil || p.noticed[at]&bit != 0 {
		return err == nil, err
	}
	return s.known(db, namedID(id, overtakenName))
}

// addOvertaken takes live notices that were duplicates.
func (s *store) addOvertaken(db pebble.Reader, batch *pebble.Batch, at time.Duration, notices *block.Block) error {
	if err := s.observeOvertaken(db, at, notices); err != nil || len(notices.Rows) == 0 {
		return err
	}
	s.sideEntries++
	entry := append(be.AppendUint64(nil, s.meta.Entries), journalEntry(at, notices)...)
	return errors.Join(batch.Set(sideKey(s.sideEntries-1), entry, nil), batch.Set(sideKey(), encode(&s.sideEntries), nil))
}

// observeOvertaken leaves only the notices that had not come before.
func (s *store) observeOvertaken(db pebble.Reader, at time.Duration, notices *block.Block) error {
	kept := notices.Rows[:0]
	for _, row := range notices.Rows {
		had, err := s.seen.hasNotice(db, row.ID)
		if err == nil && !had {
			row.SetFirst(false)
			kept = append(kept, row)
			_, err = s.seen.add(db, &row, overtakenName)
		}
		if err != nil {
			return err
		}
	}
	notices.Rows = kept
	s.estimators.shareMemory()
	return notices.Each(func(r *uplift.Record) error {
		s.estimators.strays.Held.release(r.ID, func(outcome uplift.Record) { s.estimators.zero.Observe(at, &outcome) })
		r.First = true
		s.estimators.observeNamed(at, r, true)
		return nil
	})
}

// replayOvertaken replays the side entries from a number on that came before an entry of the journal, and returns the next number.
func (s *store) replayOvertaken(db pebble.Reader, next, entry uint64) (_ uint64, err error) {
	for due := s.estimators.zero != nil; due && err == nil && next < s.sideEntries; {
		err = get(db, sideKey(next), func(side []byte) error {
			if due = be.Uint64(side) <= entry; !due {
				return nil
			}
			next++
			var notices block.Block
			if err := notices.Decode(side[16:]); err != nil {
				return err
			}
			return s.observeOvertaken(db, time.Duration(be.Uint64(side[8:])), &notices)
		})
	}
	return next, err
}
