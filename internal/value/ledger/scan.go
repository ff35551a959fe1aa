package ledger

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const pieceBytes = 1 << 20

// A scanner reads one snapshot through a store of its own, so it never holds up appends.
type scanner struct {
	db      pebble.Reader
	store   *store
	request *ebbv1.ScanRequest
	send    func(*ebbv1.ScanPart) error
	rows    block.Block // Scratch.
	sent    uint64
	voucher *voucher
}

// run sends all that follows a scan's head.
func (s *scanner) run(ctx context.Context) error {
	s.voucher = s.store.newVoucher(s.request.Since)
	err := tableSummaries.each(s.db, tableSummaries.key(s.request.FromBlock), func(key, value []byte) error {
		var sum summary
		if err := decode(&sum)(value); err != nil {
			return err
		}
		if ctx.Err() != nil || sum.Newest < s.request.Since || s.request.Until != 0 && sum.Oldest >= s.request.Until {
			return ctx.Err()
		}
		return get(s.db, tableBlocks.key(be.Uint64(key[1:])), func(data []byte) error {
			return s.sendBlock(bytes.Clone(data), sum.Counts)
		})
	})
	if err != nil {
		return err
	}
	open := &s.store.open
	open.Sort()
	if err := s.sendBlock(open.Compressed(), summarize(open).Counts); err != nil {
		return err
	}
	if err := s.voucher.release(true, s.sendRows); err != nil {
		return err
	}
	return s.sendEnd()
}

func (s *scanner) sendBlock(data []byte, c counts) error {
	var change func(pebble.Reader, *block.Block) error
	switch {
	case s.request.Merged && (c.Outcomes < c.Rows || s.store.meta.Format == extendedFormat || s.request.Outcome != ""):
		change = s.merge
	case !s.request.Merged && (s.store.thinned > 0 || s.voucher != nil):
		change = s.withNotices
	default:
		return s.sendData(data, int(c.Rows))
	}
	err := s.rows.Decode(data)
	if err == nil {
		err = change(s.db, &s.rows)
	}
	if err == nil {
		err = s.sendRows(&s.rows)
	}
	if err == nil {
		err = s.voucher.release(false, s.sendRows)
	}
	return err
}

func (s *scanner) sendRows(rows *block.Block) (err error) {
	for from := 0; err == nil && from < max(len(rows.Rows), 1); from += block.MaxRows {
		if some := rows.Slice(from, min(from+block.MaxRows, len(rows.Rows))); s.request.Merged {
			err = s.sendData(some.AppendTo(nil), len(some.Rows))
		} else {
			err = s.sendData(some.Compressed(), len(some.Rows))
		}
	}
	return err
}

func (s *scanner) sendData(data []byte, rows int) error {
	s.sent += uint64(rows)
	return s.send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Block{Block: data}})
}

// withNotices gives a block the notices that a reader of all rows should see.
func (s *scanner) withNotices(db pebble.Reader, b *block.Block) (err error) {
	if s.store.thinned > 0 {
		err = s.store.restoreNotices(db, b)
	}
	return errors.Join(err, s.voucher.hold(db, b))
}

// merge leaves one row for each assignment, with the outcome that was asked for if it has that.
func (s *scanner) merge(db pebble.Reader, b *block.Block) error {
	if err := s.store.dropAnsweredNotices(db, b); err != nil {
		return err
	}
	wanted, kept := s.request.Outcome, b.Rows[:0]
	for _, row := range b.Rows {
		if b.Name(&row) == wanted {
			kept = append(kept, row)
			continue
		}
		stands, err := s.standsIn(db, &row)
		if err != nil {
			return err
		} else if stands {
			kept = append(kept, row.Notice())
		}
	}
	b.Rows, b.Dropped = kept, nil
	return nil
}

// standsIn reports whether a row is the one to stand for an assignment that lacks the outcome that was asked for.
// That is its outcome with no name, or else its first row.
func (s *scanner) standsIn(db pebble.Reader, row *block.Row) (bool, error) {
	if row.Named() {
		if !row.First() {
			return false, nil
		}
		if answered, err := s.store.seen.answered(db, row.ID); err != nil || answered {
			return false, err
		}
	}
	answered, err := s.store.seen.answered(db, namedID(row.ID, s.request.Outcome))
	return !answered, err
}

// mayBeBackup holds for every scan of all rows. The backup command of version 0.3 cannot ask for kept tallies, but saves all that it is sent.
func mayBeBackup(r *ebbv1.ScanRequest) bool {
	return r.KeptTallies || !r.Merged && r.Since == 0 && r.Until == 0
}

func (s *scanner) sendEnd() (err error) {
	var tallyPieces uint64
	if mayBeBackup(s.request) {
		if tallyPieces, err = sendKept(s.db, s.send); err != nil {
			return err
		}
	}
	return s.sendEstimators(tallyPieces)
}

// sendEstimators ends the scan. A store that has lost its estimators sends none.
func (s *scanner) sendEstimators(tallyPieces uint64) (err error) {
	var saved []byte
	if s.store.estimators.zero != nil {
		if saved, err = s.store.estimators.encode(); err != nil {
			return err
		}
	}
	for offset := 0; offset < len(saved); offset += pieceBytes {
		piece := &ebbv1.EstimatorsPiece{Offset: uint64(offset), Data: saved[offset:min(offset+pieceBytes, len(saved))]}
		if err := s.send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Estimators{Estimators: piece}}); err != nil {
			return err
		}
	}
	sum := sha256.Sum256(saved)
	end := &ebbv1.ScanEnd{Rows: s.sent, PrunedBefore: s.store.forgottenBefore(), EstimatorsSha256: sum[:], TallyPieces: tallyPieces}
	return s.send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_End{End: end}})
}
