package ledger

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/value/ledger/block"
)

// An outcome's row says all that its notice does, and that there was one. So once a block's outcomes have had time
// to come, it is thinned: written again without the notices that have one. Readers that want them put them back.

const (
	thinAfter = hourSeconds
	// A block is written again only if that drops one row in thinWorth.
	thinWorth       = 16
	thinRoundBlocks = 64
	// thinRest is how many times as long as a block took the leader waits before the next, to leave the log to new records.
	thinRest = 2
)

// thinRound thins the next blocks that are old enough, and have been tallied.
func (s service) thinRound(ctx context.Context) (rest time.Duration, err error) {
	if !s.upgraded() && s.versions.allNewFor() < rollbackWindow {
		return usualRest, nil
	}
	s.machine.mu.Lock()
	from, to := s.machine.store.thinned, s.machine.store.tallied
	s.machine.mu.Unlock()
	if from >= to {
		return usualRest, nil
	}
	var due []uint64
	err = s.group.View(ctx, func(_ context.Context, db pebble.Reader) error {
		return eachBetween(db, tableSummaries.key(from), tableSummaries.key(to), func(key, value []byte) error {
			var sum summary
			err := decode(&sum)(value)
			// A block that is dated far ahead holds up no other.
			if age := s.surelyNow() - sum.Newest; len(due) == thinRoundBlocks || max(age, -age) < thinAfter {
				return io.EOF
			}
			due = append(due, be.Uint64(key[1:]))
			return err
		})
	})
	if err != nil || len(due) == 0 {
		return usualRest, err
	}
	if ok, err := s.upgrade(ctx); !ok {
		return usualRest, err
	}
	for _, number := range due {
		if s.writable() != nil {
			break
		}
		if _, err := s.propose(ctx, commandThin.with(number, nil)); err != nil {
			return 0, err
		}
		wait.Sleep(ctx, thinRest*time.Duration(s.machine.thinTook.Load()))
	}
	return 0, nil
}

func (s *store) thin(db pebble.Reader, batch *pebble.Batch, number uint64, rows *block.Block) error {
	if number < s.thinned {
		return nil
	}
	s.thinned = number + 1
	var sum summary
	err := errors.Join(batch.Set(tableThinned.key(), encode(&s.thinned), nil), getIfPresent(db, tableSummaries.key(number), decode(&sum)))
	if err != nil || (sum.Counts.Rows-sum.Counts.Outcomes)*thinWorth <= sum.Counts.Rows {
		return err
	}
	if err := get(db, tableBlocks.key(number), rows.Decode); err != nil {
		return err
	}
	if err := s.dropAnsweredNotices(db, rows); err != nil || int64(len(rows.Dropped))*thinWorth < sum.Counts.Rows {
		return err
	}
	slices.Sort(rows.Dropped)
	return writeBlock(batch, number, rows)
}

// dropAnsweredNotices moves them to the block's Dropped.
func (s *store) dropAnsweredNotices(db pebble.Reader, b *block.Block) (err error) {
	b.Rows = slices.DeleteFunc(b.Rows, func(row block.Row) (answered bool) {
		if err == nil && !row.HasOutcome() {
			if answered, err = s.seen.answered(db, row.ID); answered {
				b.Dropped = append(b.Dropped, row.Issued)
			}
		}
		return answered
	})
	s.trim()
	return err
}

// restoreNotices puts every answered notice just before its outcome, wherever it was. A reader that does so
// for all blocks sees each notice once, whichever of them are thinned.
func (s *store) restoreNotices(db pebble.Reader, b *block.Block) error {
	err := s.dropAnsweredNotices(db, b)
	addNotices(b)
	return err
}

// addNotices puts one before each outcome that had one.
func addNotices(b *block.Block) {
	rows := make([]block.Row, 0, 2*len(b.Rows))
	for _, row := range b.Rows {
		if !row.First() && !row.Named() {
			rows = append(rows, row.Notice())
		}
		rows = append(rows, row)
	}
	b.Rows, b.Dropped = rows, nil
}
