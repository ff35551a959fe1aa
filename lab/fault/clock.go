package fault

import (
	"sync/atomic"
	"time"
)

// Clock is a wall clock that can be stepped. The zero value tells the true time.
type Clock struct{ offset atomic.Int64 }

// Now returns the time with no monotonic reading, so that code which measures
// an interval with it really sees a step.
func (c *Clock) Now() time.Time { return time.Now().Round(0).Add(time.Duration(c.offset.Load())) }

// SetOffset sets how far the clock is from the true time.
func (c *Clock) SetOffset(d time.Duration) { c.offset.Store(int64(d)) }
