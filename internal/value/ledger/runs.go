package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// A busy ledger's blocks are indexed by time of issue, in runs. A run never changes, so late records cost only their own place in a later one.
// It has a part for each five minutes that it has rows of. This file stores runs, and seconds.go makes and reads their parts.

const (
	// A run is made once runBlocks wait for it, or one has waited for runWait seconds. Longer runs take less disk, but leave reports more to read.
	runBlocks, runWait = 128, 300
	// Runs are kept for as long as their records while they take at most cheapRowBytes a row, an eighth of what those do. Otherwise they go after a day.
	cheapRowBytes = 3
)

type runHead struct {
	// It has every row that the blocks in [From, To) had before they were thinned.
	From, To       uint64
	Oldest, Newest int64
	Rows, Bytes    uint64
}

type run struct {
	runHead
	parts []byte // Each one's number less the one before, as a varint.
}

var runHeadBytes = len(encode(&runHead{}))

func readRuns(db pebble.Reader) (runs []run, err error) {
	err = tableRuns.each(db, tableRuns.key(), func(_, value []byte) error {
		var r run
		if err := decode(&r.runHead)(value); err != nil {
			return err
		}
		r.parts = slices.Clone(value[runHeadBytes:])
		runs = append(runs, r)
		return nil
	})
	return runs, err
}

func (r *run) store(e *edits) { e.set(tableRuns.key(r.From), append(encode(&r.runHead), r.parts...)) }

func (r *run) has(number int64) bool {
	var at int64
	for rest := r.parts; at < number && number <= fine.number(r.Newest); {
		step, n := binary.Uvarint(rest)
		if n <= 0 {
			break
		}
		at, rest = at+int64(step), rest[n:]
	}
	return at == number
}

// checksum tells a part from that of another run with the same start, which a killed leader may have left.
func (r *run) checksum(part []byte) uint64 { return ledgerclient.UpdateChecksum(r.To, part) }

const partHeadBytes = 16

func (r *run) storePart(e *edits, number int64, part []byte) {
	data := append(be.AppendUint64(be.AppendUint64(nil, uint64(len(part))), r.checksum(part)), part...)
	for index, piece := range slices.Collect(slices.Chunk(data, pieceBytes)) {
		e.set(tableSeconds.key(r.From, uint64(number), uint64(index)), piece)
	}
	r.Bytes += uint64(len(data))
}

var errNotIndexed = errors.New("some of the records are not indexed by time")

func (r *run) part(db pebble.Reader, number int64) ([]byte, error) {
	var data []byte
	for index := uint64(0); len(data) < partHeadBytes || uint64(len(data)-partHeadBytes) < be.Uint64(data); index++ {
		if err := get(db, tableSeconds.key(r.From, uint64(number), index), func(piece []byte) error {
			data = append(data, piece...)
			return nil
		}); errors.Is(err, pebble.ErrNotFound) {
			return nil, errNotIndexed
		} else if err != nil {
			return nil, err
		}
	}
	if r.checksum(data[partHeadBytes:]) != be.Uint64(data[8:]) {
		return nil, errNotIndexed
	}
	return data[partHeadBytes:], nil
}

func deleteRun(batch *pebble.Batch, from uint64) error {
	return errors.Join(batch.Delete(tableRuns.key(from), nil), batch.DeleteRange(tableSeconds.key(from), tableSeconds.key(from+1), nil))
}

// pruneRuns deletes the parts that may have rows from before a time.
func (s *store) pruneRuns(db pebble.Reader, batch *pebble.Batch, before int64) error {
	runs, err := readRuns(db)
	for _, r := range runs {
		if r.Oldest < before {
			s.debris = append(s.debris, debris{keys: pebble.KeyRange{Start: tableSeconds.key(r.From), End: tableSeconds.key(r.From + 1)}})
		}
		if r.Newest < before {
			err = errors.Join(err, deleteRun(batch, r.From))
		} else if r.Oldest < before {
			err = errors.Join(err, batch.DeleteRange(tableSeconds.key(r.From), tableSeconds.key(r.From, uint64(fine.firstFrom(before))), nil))
		}
	}
	return err
}

// expired says how many of the first runs are no longer worth their disk.
func expired(runs []run, now int64) (n int) {
	var rows, size uint64
	for _, r := range runs {
		rows, size = rows+r.Rows, size+r.Bytes
	}
	for ; n < len(runs) && size > cheapRowBytes*rows && apart(now, runs[n].Newest) > fineFor; n++ {
		rows, size = rows-runs[n].Rows, size-runs[n].Bytes
	}
	return n
}

// apart is an age by which a record that is dated far ahead holds up no other.
func apart(now, issued int64) int64 { return max(now-issued, issued-now) }

// A backlog is the blocks that are yet to be indexed.
type backlog struct {
	first  uint64
	newest int64 // Of the first.
	// wanted says that there are some, and that the ledger has been busy since a day before the first.
	wanted bool
}

func readBacklog(db pebble.Reader, l layout, thinned uint64, now int64) (b backlog, err error) {
	b.first = thinned
	err = tableRuns.each(db, tableRuns.key(thinned-min(thinned, roundBlocks)), func(_, value []byte) error {
		var r runHead
		err := decode(&r)(value)
		b.first = max(b.first, r.To)
		return err
	})
	err = errors.Join(err, tableSummaries.each(db, tableSummaries.key(b.first), func(key, value []byte) (err error) {
		var sum summary
		if err := decode(&sum)(value); err != nil {
			return err
		}
		b.first, b.newest = be.Uint64(key[1:]), sum.Newest
		if b.wanted, err = wantsFine(db, l, min(now, sum.Newest)); err != nil {
			return err
		}
		return io.EOF
	}))
	return b, err
}

// runRound indexes the next blocks that have been tallied, if they are due.
func (s service) runRound(ctx context.Context, levels uplift.Levels) (rest time.Duration, err error) {
	if len(levels) > maxTallySize {
		clear(levels)
	}
	rest = usualRest
	_, err = s.proposeFromView(ctx, func(ctx context.Context, db pebble.Reader) ([][]byte, error) {
		thinned, tallied, _ := s.machine.thinnedAndTallied()
		b, err := readBacklog(db, s.cfg.layout, thinned, s.surelyNow())
		if err != nil || !b.wanted || b.first >= tallied || tallied-b.first < runBlocks && apart(s.surelyNow(), b.newest) < runWait {
			return nil, err
		}
		if tallied-b.first >= runBlocks {
			rest = 0
		}
		t, err := newTallier(db, s.cfg.layout, levels)
		if err != nil {
			return nil, err
		}
		return t.indexRun(ctx, tallied, s.surelyNow())
	})
	return rest, err
}

// indexRun returns the edits that store the next run, which ends by a block, and delete those that have expired.
func (t *tallier) indexRun(ctx context.Context, to uint64, now int64) (edits, error) {
	b, err1 := readBacklog(t.db, t.store.layout, t.store.thinned, now)
	runs, err2 := readRuns(t.db)
	if to = min(to, t.end, b.first+roundBlocks); err1 != nil || err2 != nil || b.first >= to {
		return nil, errors.Join(err1, err2)
	}
	made, parts, err := t.makeRun(ctx, b.first, to)
	if err != nil {
		return nil, err
	}
	var all edits
	n := expired(append(runs, made), now)
	for _, r := range append(runs[:min(n, len(runs))], made) { // A killed leader may have left parts in the new one's place.
		all.set(tableRuns.key(r.From), nil)
	}
	if n > len(runs) { // An empty run says where to go on.
		made, parts = run{runHead: runHead{From: made.To, To: made.To}}, nil
	}
	all = append(all, parts...)
	made.store(&all)
	return all, nil
}
