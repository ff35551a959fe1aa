package ledger

import (
	"context"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

// doubtAfterFork comes before any estimate. A group that was rebuilt from an old disk has lost the records for which
// controllers withdrew a plan since. Nothing stored says that an earlier leader has done this, so each process does it once.
func (s service) doubtAfterFork(ctx context.Context) error {
	history := s.group.History()
	if s.doubted.Load() == history || !s.group.Forked() {
		return nil
	}
	_, err := s.restoreEnd(ctx, ledgerclient.EmptyBackup())
	if err == nil {
		s.doubted.Store(history)
	}
	return err
}
