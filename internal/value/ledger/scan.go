package ledger

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"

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
}

// run sends all that follows a scan's head.
func (s *scanner) run(ctx context.Context) error {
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
	return s.sendEnd()
}

func (s *scanner) sendBlock(data []byte, c counts) error {
	if s.request.Merged && c.Outcomes < c.Rows {
		if err := s.dropAnsweredNotices(data); err != nil {
			return err
		}
		data, c.Rows = s.rows.AppendTo(nil), int64(len(s.rows.Rows))
	}
	s.sent += uint64(c.Rows)
	return s.send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Block{Block: data}})
}

func (s *scanner) dropAnsweredNotices(data []byte) error {
	err := s.rows.Decode(data)
	s.rows.Rows = slices.DeleteFunc(s.rows.Rows, func(row block.Row) (answered bool) {
		if err == nil && !row.HasOutcome() {
			answered, err = s.store.seen.answered(s.db, row.ID)
		}
		return answered
	})
	s.store.trim()
	return err
}

func (s *scanner) sendEnd() error {
	saved, err := s.store.estimators.encode()
	if err != nil {
		return err
	}
	for offset := 0; offset < len(saved); offset += pieceBytes {
		piece := &ebbv1.EstimatorsPiece{Offset: uint64(offset), Data: saved[offset:min(offset+pieceBytes, len(saved))]}
		if err := s.send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_Estimators{Estimators: piece}}); err != nil {
			return err
		}
	}
	sum := sha256.Sum256(saved)
	end := &ebbv1.ScanEnd{Rows: s.sent, PrunedBefore: s.store.forgottenBefore(), EstimatorsSha256: sum[:]}
	return s.send(&ebbv1.ScanPart{Part: &ebbv1.ScanPart_End{End: end}})
}
