package uplift

import (
	"bytes"
	"cmp"
	"encoding/gob"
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
	err := gob.NewEncoder(&b).Encode(state{stateFormat, e.missingIsZero, e.now, e.swept, e.issued, e.curves, e.cells, e.hints, e.watches, e.learner, e.restored})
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
		c.watches[cell] = new(*w)
		c.watches[cell].Cohorts = w.Cohorts.clone()
	}
	return c
}

// Now is the latest time that e was given.
func (e *Estimator) Now() time.Duration { return e.now }
