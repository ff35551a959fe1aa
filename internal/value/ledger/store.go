package ledger

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/token"
)

// layout says when rows move from the journal into blocks. It must be the same on every node.
type layout struct {
	blockRows           int    // A block is sealed once it has this many rows,
	blockCells          int    // or names this many cells.
	blocksPerCheckpoint uint64 // A checkpoint comes after this many blocks,
	journalEntries      uint64 // or batches.
}

var standardLayout = layout{blockRows: 1 << 16, blockCells: 1024, blocksPerCheckpoint: 8, journalEntries: 8192}

type counts struct{ Rows, Assignments, Outcomes int64 }

func (c *counts) add(sign int64, d counts) {
	c.Rows += sign * d.Rows
	c.Assignments += sign * d.Assignments
	c.Outcomes += sign * d.Outcomes
}

// A summary lets a scan or a prune pass over a block without reading it.
type summary struct {
	Counts         counts
	Oldest, Newest int64
}

// summarize counts the notices that have been dropped too.
func summarize(b *block.Block) summary {
	s := summary{Counts: counts{Rows: int64(len(b.Rows) + len(b.Dropped)), Assignments: int64(len(b.Dropped))}, Oldest: math.MaxInt64}
	for _, issued := range b.Dropped {
		s.Oldest, s.Newest = min(s.Oldest, int64(issued)), max(s.Newest, int64(issued))
	}
	for i := range b.Rows {
		row := &b.Rows[i]
		s.Oldest, s.Newest = min(s.Oldest, int64(row.Issued)), max(s.Newest, int64(row.Issued))
		if row.First() {
			s.Counts.Assignments++
		}
		if row.HasOutcome() {
			s.Counts.Outcomes++
		}
	}
	return s
}

// meta is written with every proposal.
type meta struct {
	Format       uint32
	Counts       counts
	PrunedBefore int64
	// Clock is the estimators' time, and Stamp the leader's reading when it last moved.
	Clock, Stamp time.Duration
	// Blocks and Entries are the next numbers to use. Journal entries from OpenEntry on are in no block yet.
	Blocks, Entries, OpenEntry          uint64
	CheckpointBlocks, CheckpointEntries uint64
}

// A store is the ledger's contents: what is in the database, and what is derived from it in memory.
//
// Each batch of new rows is written once to a journal. Rows collect in an open block, which is sorted,
// compressed and written when it is large. The seen set and the estimators change with every row,
// so they are written only at a checkpoint, which also empties the journal. Loading replays it.
type store struct {
	layout     layout
	meta       meta
	keys       [][]byte
	open       block.Block
	seen       *seenSet
	estimators estimators
	// The estimators came from a backup, and may have counted assignments from before this time that it no longer held.
	countedBefore int64
	// Rows from before this time are what a prune has yet to delete. 48a21cb did not save it.
	doomedBefore int64
	// The tallies cover all blocks before tallied. Those before thinned may have lost notices.
	tallied, thinned uint64
	fine             reach
	sideEntries      uint64 // Since the last checkpoint; see overtaken.go.
	// mayLackDoubt says that version 0.4, which ignores doubtGains, has written the database since the last of those.
	mayLackDoubt bool
	// debris is what the last step of a prune left.
	debris []debris
}

// encodeMeta adds a byte while the database lacks no doubt. Earlier versions ignore it, and drop it with their first proposal.
func (s *store) encodeMeta() []byte {
	if s.mayLackDoubt {
		return encode(&s.meta)
	}
	return append(encode(&s.meta), 1)
}

func (s *store) decodeMeta(data []byte) error {
	s.mayLackDoubt = len(data) == len(encode(&s.meta))
	return decode(&s.meta)(data)
}

func loadStore(db pebble.Reader, l layout) (*store, error) { return load(db, l, newEstimators()) }

// loadRows is loadStore without the estimators, which take most of the time.
func loadRows(db pebble.Reader, l layout) (*store, error) { return load(db, l, estimators{}) }

func load(db pebble.Reader, l layout, e estimators) (*store, error) {
	s := &store{layout: l, meta: meta{Format: storeFormat}, seen: newSeenSet(), estimators: e}
	err := getIfPresent(db, tableMeta.key(), s.decodeMeta)
	if s.meta.Format != storeFormat && s.meta.Format != extendedFormat {
		return nil, fmt.Errorf("the ledger's data has format %d, and this build reads up to %d", s.meta.Format, extendedFormat)
	}
	err = errors.Join(err, getIfPresent(db, tableCounted.key(), decode(&s.countedBefore)), getIfPresent(db, tableDoomed.key(), decode(&s.doomedBefore)),
		getIfPresent(db, tableTallied.key(), decode(&s.tallied)), getIfPresent(db, tableThinned.key(), decode(&s.thinned)),
		getIfPresent(db, tableFineReach.key(), decode(&s.fine)), getIfPresent(db, sideKey(), decode(&s.sideEntries)))
	if e.zero != nil {
		var doubted time.Duration
		err = errors.Join(err, s.estimators.load(db), getIfPresent(db, doubtKey(), decode(&doubted)))
		s.estimators.restoredAt(doubted)
	}
	if err != nil {
		return nil, err
	}
	err = tableKeys.each(db, tableKeys.key(), func(_, key []byte) error {
		s.keys = append(s.keys, slices.Clone(key))
		return nil
	})
	return s, errors.Join(err, s.replayJournal(db))
}

// replayJournal asks for each entry by its number, so that a peer's database can stand in for a damaged one.
func (s *store) replayJournal(db pebble.Reader) error {
	var rows block.Block
	for number, side := s.meta.CheckpointEntries, uint64(0); number <= s.meta.Entries; number++ {
		var err error
		if side, err = s.replayOvertaken(db, side, number); err == nil && number < s.meta.Entries {
			err = get(db, tableJournal.key(number), func(entry []byte) error { return s.replayEntry(db, number, entry, &rows) })
		}
		if err != nil {
			return fmt.Errorf("journal entry %d: %w", number, err)
		}
	}
	return nil
}

func (s *store) replayEntry(db pebble.Reader, number uint64, entry []byte, rows *block.Block) error {
	if err := rows.Decode(entry[8:]); err != nil {
		return err
	}
	s.seen.warm(rows.Rows)
	for _, row := range rows.Rows {
		if _, err := s.seen.add(db, &row, rows.Name(&row)); err != nil {
			return err
		}
	}
	err := s.observe(db, time.Duration(be.Uint64(entry)), rows)
	if number >= s.meta.OpenEntry {
		s.open.Extend(rows)
	}
	return err
}

func journalEntry(at time.Duration, rows *block.Block) []byte {
	return rows.AppendTo(be.AppendUint64(nil, uint64(at)))
}

// observe shows new rows to the estimators, and then leaves those that are to be stored.
func (s *store) observe(db pebble.Reader, at time.Duration, rows *block.Block) error {
	if err := s.estimators.observe(at, rows, func(id token.ID) (bool, error) { return s.seen.hasNotice(db, id) }); err != nil {
		return err
	}
	return s.seen.countOnce(db, rows)
}

// tick moves the estimators' clock by how far the leader's has moved. Leaders' clocks differ, so
// a step forward counts for at most a minute, and a step back for nothing.
func (s *store) tick(stamp time.Duration) time.Duration {
	const reordering = time.Second
	if step := stamp - s.meta.Stamp; step > 0 || step < -reordering {
		s.meta.Clock += min(max(step, 0), time.Minute)
		s.meta.Stamp = stamp
	}
	return s.meta.Clock
}

// A verdict is what became of one row.
type verdict = byte

const (
	verdictAdded verdict = iota
	verdictDuplicate
	verdictPruned
)

// add stores those of rows that are news, and leaves only them in rows. They reach the estimators
// at the given time, unless that is zero.
func (s *store) add(db pebble.Reader, batch *pebble.Batch, at time.Duration, rows *block.Block) ([]verdict, error) {
	verdicts, kept := make([]verdict, len(rows.Rows)), rows.Rows[:0]
	var repeated []block.Row
	s.seen.warm(rows.Rows)
	for i, row := range rows.Rows {
		if pruned, err := s.pruned(db, &row, at != 0); err != nil {
			return nil, err
		} else if pruned {
			verdicts[i] = verdictPruned
			continue
		}
		switch news, err := s.seen.add(db, &row, rows.Name(&row)); {
		case err != nil:
			return nil, err
		case news:
			kept = append(kept, row)
		default:
			if verdicts[i] = verdictDuplicate; !row.HasOutcome() && at != 0 && (len(s.estimators.named) > 0 || s.estimators.strays.Held.holds(row.ID)) {
				repeated = append(repeated, row)
			}
		}
	}
	notices := rows.Slice(0, 0)
	notices.Rows = repeated
	if err := s.addOvertaken(db, batch, at, notices); err != nil {
		return nil, err
	}
	if rows.Rows = kept; len(kept) == 0 {
		s.trim()
		return verdicts, nil
	}
	if err := batch.Set(tableJournal.key(s.meta.Entries), journalEntry(at, rows), nil); err != nil {
		return nil, err
	}
	s.meta.Entries++
	if err := s.observe(db, at, rows); err != nil {
		return nil, err
	}
	s.meta.Counts.add(1, summarize(rows).Counts)
	s.open.Extend(rows)

	switch {
	case s.meta.Blocks-s.meta.CheckpointBlocks >= s.layout.blocksPerCheckpoint:
		// A batch after the last seal, so that no batch waits for both.
		return verdicts, s.checkpoint(batch)
	case s.meta.Entries-s.meta.CheckpointEntries >= s.layout.journalEntries:
		return verdicts, s.checkpoint(batch)
	case len(s.open.Rows) >= s.layout.blockRows || s.open.Cells() >= s.layout.blockCells:
		return verdicts, s.seal(batch)
	}
	return verdicts, nil
}

// forgottenBefore is the time of the last prune, here or in the ledger whose estimators these are.
func (s *store) forgottenBefore() int64 { return max(s.meta.PrunedBefore, s.countedBefore) }

// pruned says whether a row may have been counted and then forgotten, so that it would count twice.
func (s *store) pruned(db pebble.Reader, row *block.Row, live bool) (bool, error) {
	switch issued := int64(row.Issued); {
	case issued < s.meta.PrunedBefore:
		return true, nil
	case live && issued < s.countedBefore:
		known, err := s.seen.known(db, row.ID)
		return !known, err
	}
	return false, nil
}

// trim bounds the seen set where no checkpoint does: in a scan, or a long run of duplicates.
func (s *store) trim() { s.seen.evictOver(1 << 20) }

func (s *store) seal(batch *pebble.Batch) error {
	if len(s.open.Rows) == 0 {
		return nil
	}
	s.open.Sort()
	err := writeBlock(batch, s.meta.Blocks, &s.open)
	s.open.Reset()
	s.meta.Blocks++
	s.meta.OpenEntry = s.meta.Entries
	return err
}

func writeBlock(batch *pebble.Batch, number uint64, b *block.Block) error {
	return errors.Join(
		batch.Set(tableBlocks.key(number), b.Compressed(), nil),
		batch.Set(tableSummaries.key(number), encode(new(summarize(b))), nil))
}

func (s *store) checkpoint(batch *pebble.Batch) error {
	err := errors.Join(s.seal(batch), s.seen.save(batch, s.meta.Format), s.estimators.save(batch), tableJournal.clear(batch))
	s.meta.CheckpointBlocks, s.meta.CheckpointEntries, s.sideEntries = s.meta.Blocks, s.meta.Entries, 0
	return err
}
