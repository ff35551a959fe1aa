package ledger

import (
	"context"

	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
)

// doubtIfDue comes before any estimate. A node that ran version 0.4 may have passed over an import's doubt.
// And a group that was rebuilt from an old disk has lost the records for which controllers withdrew a plan since.
// Nothing stored says that an earlier leader has seen to the latter, so each process does it once.
func (s service) doubtIfDue(ctx context.Context) error {
	history := s.group.History()
	if !s.machine.mayLackDoubt() && (s.doubted.Load() == history || !s.group.Forked()) {
		return nil
	}
	_, err := s.restoreEnd(ctx, ledgerclient.EmptyBackup())
	if err == nil {
		s.doubted.Store(history)
	}
	return err
}
