package uplift

import (
	"bytes"
	"encoding/gob"
	"fmt"
	"maps"
	"slices"
	"time"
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
}

// MarshalBinary saves all that e knows.
func (e *Estimator) MarshalBinary() ([]byte, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode(state{stateFormat, e.missingIsZero, e.now, e.swept, e.issued, e.curves, e.cells, e.hints})
	return b.Bytes(), err
}

// UnmarshalBinary replaces e with a saved Estimator, which carries on exactly as the original would.
func (e *Estimator) UnmarshalBinary(data []byte) error {
	var s state
	if err := gob.NewDecoder(bytes.NewReader(data)).Decode(&s); err != nil {
		return fmt.Errorf("saved estimator: %w", err)
	}
	if s.Format != stateFormat {
		return fmt.Errorf("saved estimator has format %d, and this build reads %d", s.Format, stateFormat)
	}
	*e = *New(s.MissingIsZero)
	e.now, e.swept, e.issued = s.Now, s.Swept, s.Issued
	maps.Copy(e.curves, s.Curves)
	maps.Copy(e.cells, s.Cells)
	maps.Copy(e.hints, s.Hints)
	maps.DeleteFunc(e.cells, func(_ Cell, h *history) bool { return len(*h) == 0 })
	return nil
}

// Clone returns a copy that shares nothing with e, so that estimates can be made outside a lock.
func (e *Estimator) Clone() *Estimator {
	c := New(e.missingIsZero)
	c.now, c.swept, c.issued = e.now, e.swept, e.issued
	for segment, curve := range e.curves {
		c.curves[segment] = new(*curve)
	}
	for cell, h := range e.cells {
		c.cells[cell] = new(slices.Clone(*h))
	}
	for cell, b := range e.hints {
		c.hints[cell] = new(*b)
	}
	return c
}

// Now is the latest time that e was given.
func (e *Estimator) Now() time.Duration { return e.now }
