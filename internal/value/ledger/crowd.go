package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/lanternfeed/ebb/internal/value/ledger/block"
	"github.com/lanternfeed/ebb/internal/value/uplift"
)

// There may be an estimator for each of a thousand named outcomes. This file bounds the memory that they take together.

// apartFrom is how many named cells a checkpoint saves in one value, which takes several times their memory to write.
// Version 0.4 reads only those.
const apartFrom = 4096

// kept lists the named outcomes that have an estimator.
func (e *estimators) kept() []*followed { return slices.Concat(e.named, e.shelved) }

func (e *estimators) namedCells() (n int) {
	for _, list := range [...][]*followed{e.named, e.shelved} {
		for _, f := range list {
			n += f.Estimator.Cells()
		}
	}
	return n
}

// shareMemory comes before each batch of records, so that a node which has restarted goes on as the others do.
func (e *estimators) shareMemory() {
	cells := e.namedCells()
	for _, f := range e.named {
		f.Estimator.ShareMemory(cells, !f.ranks())
	}
}

// keepInBounds gives up the shelved estimators first, and then cells of the largest.
func (e *estimators) keepInBounds() {
	for e.namedCells() > uplift.MaxNamedCells {
		if last := len(e.shelved) - 1; last >= 0 {
			e.shelved = slices.Delete(e.shelved, last, last+1)
			continue
		}
		slices.MaxFunc(e.named, func(a, b *followed) int { return cmp.Compare(a.Estimator.Cells(), b.Estimator.Cells()) }).Estimator.DropCells()
	}
}

func (e *estimators) save(batch *pebble.Batch) error {
	named, err := e.kept(), batch.DeleteRange(tableEstimators.key(0), tableEstimators.end(), nil)
	if e.namedCells() > apartFrom {
		for i, f := range named {
			var number uint64
			err = errors.Join(err, f.Estimator.MarshalPieces(func(piece []byte) error {
				number++
				return batch.Set(tableEstimators.key(uint64(i), number), block.Compress(piece), nil)
			}))
			named[i] = new(*f)
			named[i].Estimator, named[i].Apart = uplift.New(f.Outcome.MissingIsZero), true
		}
	}
	saved, unsaved := e.encodeWith(named)
	return errors.Join(err, unsaved, batch.Set(tableEstimators.key(), saved, nil))
}

func (e *estimators) load(db pebble.Reader) error {
	if err := getIfPresent(db, tableEstimators.key(), e.decode); err != nil {
		return err
	}
	for i, f := range e.kept() {
		if !f.Apart {
			continue
		}
		f.Apart = false
		err := f.Estimator.UnmarshalPieces(func(take func([]byte) error) error { return eachPiece(db, uint64(i), take) })
		if err != nil {
			return fmt.Errorf("the estimates of %s: %w", f.Outcome.Name, err)
		}
	}
	return nil
}

// eachPiece gives the pieces of an estimator that was saved apart. They are numbered from 1.
// Values that are numbered from 0 are slices of a single piece, as earlier builds saved it.
func eachPiece(db pebble.Reader, estimator uint64, take func([]byte) error) error {
	var sliced bool
	var joined []byte
	err := eachBetween(db, tableEstimators.key(estimator), tableEstimators.key(estimator+1), func(key, data []byte) error {
		piece, err := block.Decompress(data)
		if sliced = sliced || bytes.Equal(key, tableEstimators.key(estimator, 0)); err != nil || sliced {
			joined = append(joined, piece...)
			return err
		}
		return take(piece)
	})
	if err != nil || !sliced {
		return err
	}
	return take(joined)
}
