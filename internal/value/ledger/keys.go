package ledger

import (
	"encoding/binary"
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// storeFormat covers the keys below, and the values that have no format byte of their own.
const storeFormat = 1

// extendedFormat adds what version 0.3 cannot read; see upgrade.go.
const extendedFormat = 2

// A table is a range of keys that start with one byte. Numbers in keys are big-endian.
type table byte

const (
	tableFiled      table = 'a' // hour, source, drawer and checksum: outcomes that its tally guesses about
	tableBlocks     table = 'b' // block number: a sealed, compressed block
	tableCounted    table = 'c' // the prune time of the backup whose estimators were adopted
	tableDate       table = 'd' // the date of that backup; with a number, see resume.go
	tableEstimators table = 'e' // the estimators at the last checkpoint; with two numbers, a piece of a named one that is saved apart
	tableForgotten  table = 'f' // the latest time that kept tallies were pruned before
	tableKeptHeads  table = 'g' // hour and checksum: the head of a kept tally
	tableHeads      table = 'h' // hour: the head of its tally
	tableSummaries  table = 'i' // block number: its summary
	tableJournal    table = 'j' // entry number: a batch of rows since the last checkpoint
	tableKeys       table = 'k' // position, newest first: a signing key
	tableFineReach  table = 'l' // what the fine tallies cover
	tableMeta       table = 'm' // the meta record
	tableRuns       table = 'n' // a run's first block: what it covers, and its parts
	tableSeconds    table = 'o' // that block, five minutes' number and index: a piece of the run's part
	tableDoomed     table = 'p' // the latest time that a prune has begun to delete before
	tableFineHeads  table = 'q' // five minutes' number: the head of their tally
	tableFine       table = 'r' // that number, checksum and index: a piece of their tally
	tableSeen       table = 's' // source and page number: a page of the seen set
	tableTallies    table = 't' // hour, checksum and index: a piece of a tally
	tableUpload     table = 'u' // offset: a piece of the estimators that are being restored
	tableKept       table = 'v' // hour, checksum and index: a piece of a kept tally
	tableTallied    table = 'w' // the first block that the tallies may lack
	tableThinned    table = 'x' // the first block that is sure to have all of its notices
	tableDayHeads   table = 'y' // a day's first hour: the head of its tally
	tableDays       table = 'z' // a day's first hour, checksum and index: a piece of its tally
)

var be = binary.BigEndian

func (t table) key(numbers ...uint64) []byte {
	key := append(make([]byte, 0, 1+8*len(numbers)), byte(t))
	for _, n := range numbers {
		key = be.AppendUint64(key, n)
	}
	return key
}

func (t table) holds(key []byte) bool { return table(key[0]) == t }

func (t table) end() []byte { return (t + 1).key() }

func (t table) clear(batch *pebble.Batch) error { return batch.DeleteRange(t.key(), t.end(), nil) }

// each visits t's keys from the given one on. visit may end early with io.EOF, and must not keep its arguments.
func (t table) each(db pebble.Reader, from []byte, visit func(key, value []byte) error) error {
	return eachBetween(db, from, t.end(), visit)
}

func eachBetween(db pebble.Reader, from, to []byte, visit func(key, value []byte) error) error {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	for ok := it.First(); ok && err == nil; ok = it.Next() {
		var value []byte
		if value, err = it.ValueAndErr(); err == nil {
			err = visit(it.Key(), value)
		}
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return errors.Join(err, it.Close())
}

// get calls read with key's value, which it must not keep. The error may be pebble.ErrNotFound.
func get(db pebble.Reader, key []byte, read func([]byte) error) error {
	value, closer, err := db.Get(key)
	if err != nil {
		return err
	}
	return errors.Join(read(value), closer.Close())
}

// getIfPresent is get for a key that need not exist.
func getIfPresent(db pebble.Reader, key []byte, read func([]byte) error) error {
	if err := get(db, key, read); !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	return nil
}

// encode and decode handle structs of fixed-size exported fields.
func encode[T any](v *T) []byte {
	data, err := binary.Append(nil, be, v)
	if err != nil {
		panic(err) // T is not of fixed size.
	}
	return data
}

func decode[T any](v *T) func([]byte) error {
	return func(data []byte) error {
		_, err := binary.Decode(data, be, v)
		return err
	}
}
