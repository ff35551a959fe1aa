package ledger

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A request counts for a named outcome only by its notice, because while notices are lost, the requests that have some
// outcome are no fair sample. A notice that the outcome with no name has overtaken is a duplicate, and is not stored.
// So the journal carries it to those estimators in a side entry, which has no say in where blocks end.

// overtakenName marks such notices in the seen set. No outcome can have that name.
const overtakenName = "-"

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
	return batch.Set(tableJournal.key(s.meta.Entries, s.sideEntries-1), journalEntry(at, notices), nil)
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
	return notices.Each(func(r *uplift.Record) error {
		r.First = true
		s.estimators.observeNamed(at, r, true)
		return nil
	})
}

// replayOvertaken replays the side entries that came before an entry of the journal.
func (s *store) replayOvertaken(db pebble.Reader, entry uint64) error {
	var notices block.Block
	for s.sideEntries = 0; len(s.estimators.named) > 0; s.sideEntries++ {
		at, err := readJournalEntry(db, tableJournal.key(entry, s.sideEntries), &notices)
		if errors.Is(err, pebble.ErrNotFound) {
			break
		} else if err == nil {
			err = s.observeOvertaken(db, at, &notices)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
