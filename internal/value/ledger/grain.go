package ledger

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

// A busy ledger also tallies each five minutes of the last day, so that a report on a part of an hour need not read its records.
// These are made and stored just as an hour's are. They are numbered after all hours, and the code calls that number an hour too.

// A grain is a length of time that has tallies, and the tables that hold them.
type grain struct {
	seconds, firstNumber int64
	heads, pieces        table
}

var (
	hourly = grain{hourSeconds, 0, tableHeads, tableTallies}
	fine   = grain{int64(ledgerclient.FineTally / time.Second), 1 << 32, tableFineHeads, tableFine}
)

const (
	fineFor = (dayHours + 1) * hourSeconds
	// An hour is busy if it fills so many blocks, which take about a second to read.
	busyBlocks = 32
)

func grainOf(hour int64) grain {
	if hour >= fine.firstNumber {
		return fine
	}
	return hourly
}

func (g grain) number(issued int64) int64 { return g.firstNumber + issued/g.seconds }
func (g grain) start(number int64) int64  { return (number - g.firstNumber) * g.seconds }

// firstFrom is the first that starts no earlier than a time.
func (g grain) firstFrom(issued int64) int64 { return g.number(issued + g.seconds - 1) }

// deleteBefore deletes the tallies that end by a time, and the filed outcomes of all that start before it.
func (g grain) deleteBefore(batch *pebble.Batch, issued int64) error {
	return errors.Join(deleteHours(batch, g.number(issued), g.heads, g.pieces),
		batch.DeleteRange(tableFiled.key(uint64(g.firstNumber)), tableFiled.key(uint64(g.firstFrom(min(issued, endOfTime)))), nil))
}

// A reach says that a grain's tallies cover the rows of all blocks before Tallied that were issued From on.
type reach struct {
	Tallied uint64
	From    int64
}

func (s *store) reach(g grain) reach {
	if g == fine {
		return reach{s.fine.Tallied, max(s.fine.From, s.doomedBefore)}
	}
	return reach{s.tallied, s.doomedBefore}
}

func (s *store) setReach(batch *pebble.Batch, g grain, r reach) error {
	if g == hourly {
		s.tallied = r.Tallied
		return batch.Set(tableTallied.key(), encode(&s.tallied), nil)
	}
	if r.From > s.fine.From {
		if err := fine.deleteBefore(batch, r.From); err != nil {
			return err
		}
	}
	s.fine = r
	return batch.Set(tableFineReach.key(), encode(&r), nil)
}

// wantsFine reports whether the last day has had a busy hour.
func wantsFine(db pebble.Reader, l layout, now int64) (busy bool, err error) {
	err = tableHeads.each(db, tableHeads.key(uint64(hourOf(max(now-fineFor, 0)))), func(_, value []byte) error {
		var h tallyHead
		err := decode(&h)(value)
		busy = busy || h.Facts >= busyBlocks*uint64(l.blockRows)
		return err
	})
	return busy, err
}

// giveUpOlder leaves out of the fine tallies the times that are too old, or whose blocks were thinned first.
func (t *tallier) giveUpOlder(now int64) error {
	t.from = max(t.from, fine.start(fine.number(now-fineFor)))
	return tableSummaries.each(t.db, tableSummaries.key(t.tallied), func(key, value []byte) error {
		var sum summary
		if err := decode(&sum)(value); err != nil {
			return err
		}
		number := be.Uint64(key[1:])
		if number >= t.store.thinned || sum.Newest > now {
			return io.EOF
		}
		t.tallied, t.from = number+1, max(t.from, fine.start(fine.firstFrom(sum.Newest+1)))
		return nil
	})
}

// coverPart adds to heads the tallies of a time within one hour. Only what the fine tallies lack is read from the index of seconds.
func (t *tallier) coverPart(ctx context.Context, heads tallyHeads, since, until int64) error {
	read := func(from, to int64) error {
		if from >= to {
			return nil
		}
		d, err := t.sumPart(ctx, from, to)
		if number := fine.number(from); err == nil {
			t.fresh[number] = d.encode(tallyHead{Hour: number})
			heads[number] = t.fresh[number].tallyHead
		}
		return err
	}
	first, last := fine.firstFrom(max(since, t.store.reach(fine).From)), fine.number(until)
	if first >= last || t.store.fine.Tallied < max(t.store.thinned, 1) {
		return read(since, until)
	}
	finer, err := t.of(fine)
	if err == nil {
		err = finer.coverWhole(ctx, heads, first, last)
	}
	if err == nil {
		err = read(since, fine.start(first))
	}
	if err == nil {
		err = read(fine.start(last), until)
	}
	return err
}

// sumPart reads the blocks if the index lacks some, or if the hour has a kept tally, whose clients must be compared with theirs.
func (t *tallier) sumPart(ctx context.Context, since, until int64) (d *draft, err error) {
	hour := uint64(hourOf(since))
	err = eachBetween(t.db, tableKeptHeads.key(hour), tableKeptHeads.key(hour+1), func(_, _ []byte) error { return errNotIndexed })
	if err == nil {
		d, err = t.sumSeconds(ctx, since, until, endOfTime, t.end)
	}
	if errors.Is(err, errNotIndexed) {
		return t.remake(ctx, since, until, endOfTime)
	}
	return d, err
}
