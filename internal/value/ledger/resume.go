package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A ledger that is made anew gets live records before its backup can be restored. It gives up youngFor of learning for the backup's.
const youngFor = 24 * time.Hour

// yieldsTo reports whether the ledger is live but young, has the id of the one that made a backup, and has adopted no other.
func (s service) yieldsTo(ctx context.Context, end *ebbv1.ScanEnd) bool {
	if m := s.machine.meta.Load(); end.GetMadeBy() != s.Info().FoundedAs || m.Stamp == 0 || m.Clock > youngFor || s.group.CatchUp(ctx) != nil {
		return false
	}
	return errors.Is(s.group.View(ctx, func(_ context.Context, db pebble.Reader) error {
		return get(db, tableDate.key(), decode(new(int64)))
	}), pebble.ErrNotFound)
}

// forgetStart clears meta.Stamp with an empty batch at time zero. Adoption then goes by which estimators have run for longer.
func (s service) forgetStart(ctx context.Context) error {
	_, err := s.propose(ctx, new(block.Block).AppendTo(commandAppend.with(0, nil)))
	return err
}

func (s service) appendLive(ctx context.Context, rows *block.Block) ([]verdict, error) {
	s.resuming.RLock()
	defer s.resuming.RUnlock()
	return s.propose(ctx, rows.AppendTo(commandAppend.with(uint64(s.steady().UnixNano()), nil)))
}
