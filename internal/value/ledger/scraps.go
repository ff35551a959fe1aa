package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
)

// scraps reads each part of a database that may be damaged by itself, so that no damage costs more than it covers.
type scraps struct {
	db    pebble.Reader
	store *store
	// unread is the first damage.
	unread error
}

func readScraps(db pebble.Reader, l layout) *scraps {
	whole, err := loadStore(db, l)
	if err == nil {
		return &scraps{db: db, store: whole}
	}
	st := &store{layout: l, seen: newSeenSet(), estimators: newEstimators()}
	s := &scraps{db: db, store: st}
	s.note("the ledger's state", err)
	if get(db, tableMeta.key(), decode(&st.meta)) != nil {
		st.meta = s.guessMeta()
	}
	// The ledger did not load, so the damage has been noted.
	_ = errors.Join(get(db, tableCounted.key(), decode(&st.countedBefore)), get(db, tableDoomed.key(), decode(&st.doomedBefore)))
	if getIfPresent(db, tableThinned.key(), decode(&st.thinned)) != nil {
		st.thinned = st.meta.Blocks
	}
	if st.estimators.load(db) != nil {
		st.estimators = estimators{}
	}
	for position := range uint64(maxKeys) { // By number, since an iterator would end at the first damage.
		s.note("a signing key", getIfPresent(db, tableKeys.key(position), func(key []byte) error {
			st.keys = append(st.keys, slices.Clone(key))
			return nil
		}))
	}
	var rows block.Block
	for number := st.meta.OpenEntry; number < st.meta.Entries; number++ {
		if get(db, tableJournal.key(number), func(entry []byte) error { return rows.Decode(entry[8:]) }) == nil {
			st.open.Extend(&rows)
		}
	}
	return s
}

// guessMeta gives ranges of numbers that hold all blocks and journal entries, from those keys that can be found.
func (s *scraps) guessMeta() meta {
	highest := func(t table) (number uint64) {
		it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: t.key(), UpperBound: t.end()})
		if err != nil {
			return 0
		}
		for _, seek := range []func() bool{it.First, it.Last} {
			for ok := seek(); ok; ok = it.Next() {
				if len(it.Key()) == len(t.key(0)) {
					number = max(number, be.Uint64(it.Key()[1:]))
				}
			}
		}
		_ = it.Close()
		return number
	}
	entry, margin := highest(tableJournal), s.store.layout.journalEntries
	return meta{Blocks: max(highest(tableSummaries), highest(tableBlocks)) + margin, OpenEntry: entry - min(entry, margin), Entries: entry + margin}
}

func (s *scraps) note(what string, err error) {
	if err != nil {
		s.unread = cmp.Or(s.unread, fmt.Errorf("%w: %s: %w", ErrPartlySalvaged, what, err))
	}
}

// keys returns the signing keys, newest first. The newest may be only in the proposals that the database lacks.
func (s *scraps) keys(unapplied [][]byte) [][]byte {
	keys := s.store.keys
	for _, data := range unapplied {
		if len(data) > proposalHead && command(data[0]) == commandKey {
			keys = withKey(keys, data[proposalHead:])
		}
	}
	return keys
}

// eachBlock gives all rows, oldest first, and last those of the proposals that the database lacks.
func (s *scraps) eachBlock(unapplied [][]byte, give func(*block.Block) error) error {
	var rows block.Block
	voucher := s.store.newVoucher(0)
	vouching := func(rows *block.Block, last bool) error {
		_ = voucher.hold(s.db, rows) // The rows are all given, whatever the damage.
		if err := give(rows); err != nil {
			return err
		}
		return voucher.release(last, give)
	}
	for number := range s.store.meta.Blocks { // By number, since an iterator would end at the first damage.
		switch err := get(s.db, tableBlocks.key(number), rows.Decode); {
		case errors.Is(err, pebble.ErrNotFound): // It was pruned.
		case err != nil:
			s.note(fmt.Sprint("block ", number), err)
		default:
			// Notices that are still there are sent too, since their outcomes may be unreadable.
			if s.store.thinned > 0 {
				_ = s.store.addNotices(s.db, &rows) // Where the seen set is damaged it adds one anyway, which is at worst a duplicate.
			}
			if err := vouching(&rows, false); err != nil {
				return err
			}
		}
	}
	if err := vouching(&s.store.open, true); err != nil {
		return err
	}
	for _, data := range unapplied {
		if len(data) < proposalHead || command(data[0]) != commandAppend && command(data[0]) != commandRestore {
			continue
		}
		if err := rows.Decode(data[proposalHead:]); err != nil {
			s.note("the log", err)
		} else if err := give(&rows); err != nil {
			return err
		}
	}
	return nil
}
