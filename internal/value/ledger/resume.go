package ledger

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/ledgerclient"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A ledger that is made anew gets live records before its backup can be restored. It gives up youngFor of learning for the backup's.
const youngFor = 24 * time.Hour

// yieldsTo reports whether the ledger is live but young, and has the id of the one that made a backup. Once it has adopted one,
// it yields only to others from before then that have learned for no less long, which its own early backups have not.
// It fails if the upload is not that backup's, since such a ledger would otherwise decline it with no second try.
func (s service) yieldsTo(ctx context.Context, end *ebbv1.ScanEnd) (bool, error) {
	m, now := s.machine.meta.Load(), s.surelyNow()
	if end.GetMadeBy() != s.Info().FoundedAs || m.Stamp == 0 || bytes.Equal(end.GetEstimatorsSha256(), ledgerclient.EmptyBackup().EstimatorsSha256) {
		return false, nil
	}
	if err := s.group.CatchUp(ctx); err != nil {
		return false, s.unavailable(err)
	}
	var saved []byte
	var at int64
	var adopted time.Duration
	err := s.group.View(ctx, func(_ context.Context, db pebble.Reader) (err error) {
		if errors.Is(get(db, tableDate.key(), decode(new(int64))), pebble.ErrNotFound) && m.Clock <= youngFor {
			at = now
		}
		saved, err = uploaded(db)
		return errors.Join(err, getIfPresent(db, resumedKey(), decode(&at)), getIfPresent(db, adoptedClockKey(), decode(&adopted)))
	})
	switch sum := sha256.Sum256(saved); {
	case err != nil:
		return false, s.unavailable(err)
	case end.GetNewest() > at || now-at > int64(youngFor.Seconds()):
		return false, nil
	case !bytes.Equal(sum[:], end.GetEstimatorsSha256()):
		return false, errCrossed
	}
	backup := newEstimators()
	return backup.decode(saved) == nil && backup.clock() >= adopted, nil
}

// resumedKey is that of the Unix time when the ledger first went on from a backup's estimators.
func resumedKey() []byte { return tableDate.key(0) }

// adoptedClockKey is that of the clock of the last estimators that it adopted.
func adoptedClockKey() []byte { return tableDate.key(1) }

// noteResuming comes before each live batch.
func (s *store) noteResuming(db pebble.Reader, batch *pebble.Batch, stamp time.Duration) error {
	if s.meta.Stamp != 0 || stamp == 0 {
		return nil
	}
	var date, at int64
	if err := errors.Join(getIfPresent(db, tableDate.key(), decode(&date)), getIfPresent(db, resumedKey(), decode(&at))); err != nil || date == 0 || at != 0 {
		return err
	}
	return batch.Set(resumedKey(), encode(new(int64(stamp/time.Second))), nil)
}

// forgetStart clears meta.Stamp with an empty batch at time zero. Adoption then goes by which estimators have run for longer.
func (s service) forgetStart(ctx context.Context) error {
	_, err := s.propose(ctx, new(block.Block).AppendTo(commandAppend.with(0, nil)))
	return err
}

// resumingWhole is what a restore takes of Node.resuming. A batch of live rows takes 1.
const resumingWhole = math.MaxInt32

func (s service) appendLive(ctx context.Context, rows *block.Block) ([]verdict, error) {
	if err := s.resuming.Acquire(ctx, 1); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer s.resuming.Release(1)
	return s.propose(ctx, rows.AppendTo(commandAppend.with(uint64(s.steady().UnixNano()), nil)))
}
