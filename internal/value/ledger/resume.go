package ledger

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A ledger that is made anew gets live records before its backup can be restored. It gives up youngFor of learning for the backup's.
const youngFor = 24 * time.Hour

// yieldsTo reports whether the ledger is live but young, has the id of the one that made a backup, and has proved no harm
// that the backup lacks. Once it has adopted one, it yields only to others from before then.
func (s service) yieldsTo(ctx context.Context, end *ebbv1.ScanEnd) bool {
	m, now := s.machine.meta.Load(), s.surelyNow()
	if end.GetMadeBy() != s.Info().FoundedAs || m.Stamp == 0 || s.group.CatchUp(ctx) != nil {
		return false
	}
	backup := newEstimators()
	var at int64
	err := s.group.View(ctx, func(_ context.Context, db pebble.Reader) error {
		if errors.Is(get(db, tableDate.key(), decode(new(int64))), pebble.ErrNotFound) && m.Clock <= youngFor {
			at = now
		}
		saved, err := uploaded(db)
		return errors.Join(err, backup.decode(saved), getIfPresent(db, resumedKey(), decode(&at)))
	})
	if err != nil || end.GetNewest() > at || now-at > int64(youngFor.Seconds()) {
		return false
	}
	known := backup.provenHarms()
	s.machine.mu.Lock()
	defer s.machine.mu.Unlock()
	for cell := range s.machine.store.estimators.provenHarms() {
		if !known[cell] {
			return false
		}
	}
	return true
}

// resumedKey is that of the Unix time when the ledger first went on from a backup's estimators.
func resumedKey() []byte { return tableDate.key(0) }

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

// provenHarms is the set of cells in which any outcome is proved to fall.
func (e *estimators) provenHarms() map[uplift.Cell]bool {
	all, harms := []*uplift.Estimator{e.unknown, e.zero}, map[uplift.Cell]bool{}
	for _, f := range e.named {
		all = append(all, f.Estimator)
	}
	for _, estimator := range all {
		for _, c := range estimator.Clone().Estimates().Estimates {
			if c.HarmsServed || c.High < 0 && !c.HarmUnproven {
				harms[uplift.Cell{Segment: c.Segment, Plan: c.Plan, Version: c.Version}] = true
			}
		}
	}
	return harms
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
