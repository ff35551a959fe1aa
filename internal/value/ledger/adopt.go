package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// An adoption is what became of a backup's estimators.
const (
	adoptionDeclined byte = iota
	adoptionDone
	adoptionCrossed // Another restore's pieces came between this one's.
)

// adoptIfNewer orders backups by their dates. The estimators' clocks, which start afresh in each ledger, only break a tie.
func (s *store) adoptIfNewer(db pebble.Reader, batch *pebble.Batch, sum []byte, date, prunedBefore int64) ([]byte, error) {
	var held int64
	if err := getIfPresent(db, tableDate.key(), decode(&held)); err != nil {
		return nil, err
	}
	notBefore := s.meta.Clock
	if date < held {
		return []byte{adoptionDeclined}, errors.Join(tableUpload.clear(batch), s.doubtGains(batch))
	} else if held != 0 && date > held {
		notBefore = 0
	}
	adoption, err := s.adopt(db, batch, sum, notBefore, prunedBefore)
	if err == nil && adoption[0] == adoptionDeclined {
		err = s.doubtGains(batch)
	}
	if err != nil || adoption[0] != adoptionDone {
		return adoption, err
	}
	return adoption, batch.Set(tableDate.key(), encode(&date), nil)
}

// adopt takes the uploaded estimators, unless their clock is before notBefore or this ledger has
// learned from live records, which are newer. They have counted what their own ledger pruned.
func (s *store) adopt(db pebble.Reader, batch *pebble.Batch, sum []byte, notBefore time.Duration, prunedBefore int64) (adoption []byte, err error) {
	saved, err := uploaded(db)
	if err = errors.Join(err, tableUpload.clear(batch)); err != nil {
		return nil, err
	}
	restored := newEstimators()
	switch got := sha256.Sum256(saved); {
	case s.meta.Stamp != 0:
		return []byte{adoptionDeclined}, nil
	case !bytes.Equal(got[:], sum):
		return []byte{adoptionCrossed}, nil
	case restored.decode(saved) != nil:
		return []byte{adoptionDeclined}, nil
	}
	clock := restored.clock()
	if clock < notBefore {
		return []byte{adoptionDeclined}, nil
	}
	var liveSince time.Duration
	if err := getIfPresent(db, adoptedClockKey(), decode(&liveSince)); err != nil {
		return nil, err
	}
	restored.keepProofs(&s.estimators, liveSince, clock-s.meta.Clock)
	restored.restoredAt(clock)
	s.estimators, s.meta.Clock, s.countedBefore = restored, clock, prunedBefore
	return []byte{adoptionDone}, errors.Join(
		batch.Set(tableCounted.key(), encode(&prunedBefore), nil), batch.Set(adoptedClockKey(), encode(&clock), nil), s.checkpoint(batch))
}

// keepProofs is [uplift.Estimator.KeepProofs] for every outcome. One that only old has is shelved.
func (e *estimators) keepProofs(old *estimators, since, shift time.Duration) {
	e.unknown.KeepProofs(old.unknown, since, shift)
	e.zero.KeepProofs(old.zero, since, shift)
	for _, was := range old.kept() {
		if f := findFollowed(e.kept(), was.Outcome); f != nil {
			f.Estimator.KeepProofs(was.Estimator, since, shift)
			continue
		}
		proofs := uplift.New(was.Outcome.MissingIsZero)
		if proofs.KeepProofs(was.Estimator, since, shift); proofs.Cells() > 0 {
			e.shelved = slices.Insert(e.shelved, 0, &followed{Outcome: was.Outcome, Estimator: proofs})
		}
	}
}

// doubtGains lets only later records acquit a plan. An import brings withdrawals that may be newer than all
// that the estimators know, whether those are its own or this ledger's.
// It makes no checkpoint, which would end a block where version 0.4 does not.
func (s *store) doubtGains(batch *pebble.Batch) error {
	s.estimators.restoredAt(s.meta.Clock)
	s.mayLackDoubt = false
	return batch.Set(doubtKey(), encode(&s.meta.Clock), nil)
}

// doubtKey is that of the estimators' clock at the last doubtGains. It is in the journal's table, so that the next checkpoint deletes it.
func doubtKey() []byte { return tableJournal.key(math.MaxUint64-1, 0) }

func (e *estimators) restoredAt(clock time.Duration) {
	e.unknown.RestoredAt(clock)
	e.zero.RestoredAt(clock)
	for _, f := range e.kept() {
		f.Estimator.RestoredAt(clock)
	}
}

func uploaded(db pebble.Reader) (saved []byte, err error) {
	err = tableUpload.each(db, tableUpload.key(), func(_, piece []byte) error {
		saved = append(saved, piece...)
		return nil
	})
	return saved, err
}
