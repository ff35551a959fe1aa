package uplift

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/value/learner"
)

const stateFormat = 1

// state is an Estimator as saved. The field names here and in the types that it holds are the format.
type state struct {
	Format        int
	MissingIsZero bool
	Now, Swept    time.Duration
	Issued        int64
	Curves        map[string]*curve
	Cells         map[Cell]*history
	Hints         map[Cell]*bound
	Watches       map[Cell]*watch
	Learner       learner.Learner
	Restored      time.Duration
}

// MarshalBinary saves all that e knows.
func (e *Estimator) MarshalBinary() ([]byte, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode(e.state())
	return b.Bytes(), err
}

func (e *Estimator) state() state {
	return state{stateFormat, e.missingIsZero, e.now, e.swept, e.issued, e.curves, e.cells, e.hints, e.watches, e.learner, e.restored}
}

// someCells is a piece of a state.
type someCells struct {
	Cells   map[Cell]*history
	Hints   map[Cell]*bound
	Watches map[Cell]*watch
}

const cellsInPiece = 32

// MarshalPieces is MarshalBinary in small pieces, which give must not keep. Equal estimators put the same in each, so their pieces can be mixed.
func (e *Estimator) MarshalPieces(give func(piece []byte) error) error {
	var b bytes.Buffer
	save := func(piece any) error {
		b.Reset()
		if err := gob.NewEncoder(&b).Encode(piece); err != nil {
			return err
		}
		return give(b.Bytes())
	}
	rest := e.state()
	rest.Cells, rest.Hints, rest.Watches = nil, nil, nil
	err := save(rest)
	for some := range slices.Chunk(slices.SortedFunc(maps.Keys(e.watches), Cell.compare), cellsInPiece) {
		err = errors.Join(err, save(someCells{only(some, e.cells), only(some, e.hints), only(some, e.watches)}))
	}
	return err
}

func only[V any](cells []Cell, all map[Cell]*V) map[Cell]*V {
	some := map[Cell]*V{}
	for _, cell := range cells {
		if v := all[cell]; v != nil {
			some[cell] = v
		}
	}
	return some
}

// UnmarshalBinary replaces e with a saved Estimator, which carries on exactly as the original would.
func (e *Estimator) UnmarshalBinary(data []byte) error {
	return e.UnmarshalPieces(func(take func([]byte) error) error { return take(data) })
}

// UnmarshalPieces is UnmarshalBinary for the pieces that read gives.
func (e *Estimator) UnmarshalPieces(read func(take func(piece []byte) error) error) error {
	var s state
	if err := read(func(piece []byte) error { return gob.NewDecoder(bytes.NewReader(piece)).Decode(&s) }); err != nil {
		return fmt.Errorf("saved estimator: %w", err)
	}
	if s.Format != stateFormat {
		return fmt.Errorf("saved estimator has format %d, and this build reads %d", s.Format, stateFormat)
	}
	*e = *New(s.MissingIsZero)
	e.now, e.swept, e.issued, e.learner, e.restored = s.Now, s.Swept, s.Issued, s.Learner, s.Restored
	maps.Copy(e.watches, s.Watches)
	// A state with no watches has names as they were spelt. Of two spellings, the one used last stands.
	for _, segment := range slices.Sorted(maps.Keys(s.Curves)) {
		if c, key := s.Curves[segment], nameKey(segment); e.curves[key] == nil || e.curves[key].Used < c.Used {
			e.curves[key] = c
		}
	}
	for _, cell := range slices.SortedFunc(maps.Keys(s.Cells), Cell.compare) {
		h, key := *s.Cells[cell], cell.key()
		if len(h) == 0 {
			continue
		}
		if s.Watches[key] == nil {
			used := h[len(h)-1].To
			if w := e.watches[key]; w != nil && w.Used >= used {
				continue
			}
			e.watches[key] = &watch{Name: cell, Used: used, Gaps: gaps{Since: s.Issued + noticeLag}}
		}
		e.cells[key], e.hints[key] = &h, cmp.Or(s.Hints[cell], &bound{})
	}
	return nil
}

// Clone returns a copy that shares nothing with e, so that estimates can be made outside a lock.
func (e *Estimator) Clone() *Estimator {
	c := New(e.missingIsZero)
	c.now, c.swept, c.issued, c.learner, c.restored = e.now, e.swept, e.issued, e.learner.Clone(), e.restored
	for segment, curve := range e.curves {
		c.curves[segment] = new(*curve)
	}
	for cell, h := range e.cells {
		c.cells[cell] = new(slices.Clone(*h))
	}
	for cell, b := range e.hints {
		c.hints[cell] = new(*b)
	}
	for cell, w := range e.watches {
		entry(c.watches, cell).copyFrom(w)
	}
	return c
}

// Now is the latest time that e was given.
func (e *Estimator) Now() time.Duration { return e.now }
