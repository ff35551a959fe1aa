package ledger

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/wait"
)

// shedStep starts the body of a proposal that deletes what can be made again from the records. Like a tallyStep,
// it has the form of a prune that deletes nothing, so earlier versions pass over it. Its other byte says whether the hours' tallies go too.
const shedStep = 'S'

// Hours' tallies that take under cheapTallyBytes a row would free little, and take long to make again.
const cheapTallyBytes = 1

var (
	indexTables  = []table{tableFineHeads, tableFine, tableRuns, tableSeconds}
	hourlyTables = []table{tableHeads, tableTallies, tableFiled, tableDayHeads, tableDays}
)

// expendable is what a node sheds by itself if it has no room to log a step. Each table goes before those that it vouches for.
func expendable() (ranges []pebble.KeyRange) {
	for _, t := range slices.Concat([]table{tableTallied, tableFineReach}, indexTables, hourlyTables) {
		ranges = append(ranges, pebble.KeyRange{Start: t.key(), End: t.end()})
	}
	return ranges
}

func isShedStep(cursor []byte) bool { return len(cursor) == 2 && cursor[0] == shedStep }

func (s *store) shed(batch *pebble.Batch, hoursToo bool) error {
	tables := indexTables
	err := errors.Join(s.setReach(batch, fine, reach{From: s.fine.From}), batch.DeleteRange(tableFiled.key(uint64(fine.firstNumber)), tableFiled.end(), nil))
	if hoursToo {
		tables, err = slices.Concat(tables, hourlyTables), errors.Join(err, s.setReach(batch, hourly, reach{}))
	}
	for _, t := range tables {
		err = errors.Join(err, t.clear(batch))
		s.debris = append(s.debris, t.upTo(math.MaxUint64))
	}
	return err
}

// toShed returns the proposal that would give room back, or nil.
func toShed(db pebble.Reader, rows int64) (proposal []byte, err error) {
	holdsOver := func(limit int64, tables ...table) bool {
		for _, t := range tables {
			err = errors.Join(err, t.each(db, t.key(), func(_, value []byte) error {
				if limit -= int64(len(value)); limit < 0 {
					return io.EOF
				}
				return nil
			}))
		}
		return limit < 0
	}
	if holdsOver(cheapTallyBytes*rows, tableTallies, tableDays) {
		proposal = commandPrune.with(0, []byte{shedStep, 1})
	} else if holdsOver(0, indexTables...) {
		proposal = commandPrune.with(0, []byte{shedStep, 0})
	}
	return proposal, err
}

// shedWhenFull looks once each time that the ledger becomes full under this leader, since nothing optional is written while it is.
func (s service) shedWhenFull(ctx context.Context) {
	for done := false; wait.Sleep(ctx, diskInterval); {
		if !s.leadership().IsSelf || !s.disk.peersFull.Load() && (!s.disk.own.Load().full || len(s.group.Voters()) > 1) {
			done = false
		} else if !done {
			done = s.shed(ctx) == nil
		}
	}
}

func (s service) shed(ctx context.Context) error {
	var proposal []byte
	err := s.group.View(ctx, func(_ context.Context, db pebble.Reader) (err error) {
		proposal, err = toShed(db, s.machine.meta.Load().Counts.Rows)
		return err
	})
	if err != nil || proposal == nil {
		return err
	}
	if _, err = s.propose(ctx, proposal); err == nil {
		s.cfg.Quorum.Logger.Warn("the ledger is nearly full: deleted tallies and indexes that can be made again, so reports are slower until there is room")
	}
	return err
}
