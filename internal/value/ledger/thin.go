package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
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
	thinRoundBlocks = 32
	// maxThinnedBytes fits in a proposal. Only a block of very many very long names is larger.
	maxThinnedBytes = 2<<20 - 1024
)

// thinRound thins the next blocks that are old enough, and have been tallied and indexed.
// The leader does the work and sends the result, which spares the thread that applies new records.
func (s service) thinRound(ctx context.Context) (rest time.Duration, err error) {
	if !s.upgraded() && s.versions.allNewFor() < rollbackWindow {
		return usualRest, nil
	}
	var proposals [][]byte
	err = s.group.View(ctx, func(ctx context.Context, db pebble.Reader) (err error) {
		from, to, finely := s.machine.thinnedAndTallied()
		if busy, err := wantsFine(db, s.cfg.layout, s.surelyNow()); err != nil {
			return err
		} else if busy {
			to = min(to, finely)
		}
		if unindexed, err := readBacklog(db, s.cfg.layout, from, s.surelyNow()); err != nil {
			return err
		} else if unindexed.wanted {
			to = min(to, unindexed.first)
		}
		proposals, err = thinBlocks(ctx, db, s.cfg.layout, from, to, s.surelyNow())
		return err
	})
	if err != nil || len(proposals) == 0 {
		return usualRest, err
	}
	if ok, err := s.upgrade(ctx); !ok {
		return usualRest, err
	}
	for i := 0; i < len(proposals) && err == nil && s.writable() == nil; i++ {
		_, err = s.propose(ctx, proposals[i])
	}
	if len(proposals) < thinRoundBlocks {
		rest = usualRest
	}
	return rest, err
}

func (m *machine) thinnedAndTallied() (thinned, tallied, finely uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.store.thinned, m.store.tallied, m.store.fine.Tallied
}

// thinBlocks returns a proposal for each of the first blocks in [from, to) that are old enough.
func thinBlocks(ctx context.Context, db pebble.Reader, l layout, from, to uint64, now int64) (proposals [][]byte, err error) {
	load := sync.OnceValues(func() (*store, error) { return loadRows(db, l) })
	var rows block.Block
	err = eachBetween(db, tableSummaries.key(from), tableSummaries.key(max(from, to)), func(key, value []byte) error {
		var sum summary
		if err := errors.Join(decode(&sum)(value), ctx.Err()); err != nil {
			return err
		}
		if len(proposals) == thinRoundBlocks || apart(now, sum.Newest) < thinAfter {
			return io.EOF
		}
		number, body := be.Uint64(key[1:]), []byte(nil)
		if (sum.Counts.Rows-sum.Counts.Outcomes)*thinWorth > sum.Counts.Rows {
			s, err := load()
			if err == nil {
				err = errors.Join(get(db, tableBlocks.key(number), rows.Decode), s.dropAnsweredNotices(db, &rows))
			}
			if err != nil {
				return err
			}
			if slices.Sort(rows.Dropped); int64(len(rows.Dropped))*thinWorth > sum.Counts.Rows {
				body = slices.Concat(value, rows.Compressed())
			}
		}
		if len(body) > maxThinnedBytes {
			body = nil
		}
		proposals = append(proposals, commandThin.with(number, body))
		return nil
	})
	return proposals, err
}

// thin leaves a block alone if a prune has changed it since the leader read it.
func (s *store) thin(db pebble.Reader, batch *pebble.Batch, number uint64, body []byte) error {
	s.thinned = max(s.thinned, number+1)
	return errors.Join(batch.Set(tableThinned.key(), encode(&s.thinned), nil), getIfPresent(db, tableSummaries.key(number), func(sum []byte) error {
		if thinned, unchanged := bytes.CutPrefix(body, sum); unchanged {
			return batch.Set(tableBlocks.key(number), thinned, nil)
		}
		return nil
	}))
}

// freeThinned compacts each file of blocks once they are all thinned. Pebble would keep their old copies for long.
func (n *Node) freeThinned(ctx context.Context) {
	var next uint64
	for wait.Sleep(ctx, usualRest) {
		thinned, _, _ := n.machine.thinnedAndTallied()
		perFile := n.disk.own.Load().blocksPerFile()
		if next == 0 { // An earlier run has done all but the last few.
			next = (thinned - min(thinned, 4*thinRoundBlocks)) / perFile * perFile
		}
		for next+perFile <= thinned && n.compactBlocks(ctx, next, perFile) == nil {
			next += perFile
		}
	}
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
	return errors.Join(s.dropAnsweredNotices(db, b), s.addNotices(db, b))
}

// addNotices puts one before each outcome that had one. It keeps all of the rows even if it fails.
func (s *store) addNotices(db pebble.Reader, b *block.Block) (failed error) {
	rows := make([]block.Row, 0, 2*len(b.Rows))
	for _, row := range b.Rows {
		if !row.First() && !row.Named() {
			byName, err := s.seen.knownByName(db, row.ID)
			if failed = cmp.Or(failed, err); !byName {
				rows = append(rows, row.Notice())
			}
		}
		rows = append(rows, row)
	}
	b.Rows, b.Dropped = rows, nil
	s.trim()
	return failed
}
