package ledger

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	return adoption, errors.Join(batch.Set(tableDate.key(), encode(&date), nil), batch.Set(adoptedClockKey(), encode(&s.meta.Clock), nil))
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
	s.estimators, s.meta.Clock, s.countedBefore = restored, clock, prunedBefore
	return []byte{adoptionDone}, errors.Join(batch.Set(tableCounted.key(), encode(&prunedBefore), nil), s.doubtGains(batch))
}

// doubtGains lets only later records acquit a plan. An import brings withdrawals that may be newer than all
// that the estimators know, whether those are its own or this ledger's.
func (s *store) doubtGains(batch *pebble.Batch) error {
	s.estimators.unknown.Restored()
	s.estimators.zero.Restored()
	for _, f := range s.estimators.kept() {
		f.Estimator.Restored()
	}
	return s.checkpoint(batch)
}

func uploaded(db pebble.Reader) (saved []byte, err error) {
	err = tableUpload.each(db, tableUpload.key(), func(_, piece []byte) error {
		saved = append(saved, piece...)
		return nil
	})
	return saved, err
}
