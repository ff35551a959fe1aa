package cells

import (
	"iter"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// loadMemory is the time constant of a cell's load.
	loadMemory = 5 * time.Second
	// A cell that has not been noted for goneAfter is no longer dispatched here.
	goneAfter = 3 * time.Second
	// A relay takes a cell back once it is down to roomyShare of its limit.
	roomyShare = 0.75
)

// Loads is a relay's account of the cells that it dispatches for. A load is in cores.
//
// A hash gives some relays several times as many cells as others. So a relay keeps its cells, the oldest
// first, only until it has the mean load of its zone's relays, and asks the rest to try the next relay in their
// order. That is consistent hashing with bounded loads. The zero value is ready for use.
type Loads struct {
	cells    []*dispatched // the oldest first
	byName   map[string]*dispatched
	measured mono.Time
	crowded  bool // a new cell would be asked to leave
}

type dispatched struct {
	name  string
	noted mono.Time
	work  time.Duration // since the last Measure
	load  float64
	// A cell that is asked to leave is expected to bring a load if it comes back.
	unwanted bool
	expected float64
}

// Note takes the work that was done for a cell since the last call, and reports whether to ask its clients to leave.
func (l *Loads) Note(now mono.Time, cell string, work time.Duration) (unwanted bool) {
	c := l.byName[cell]
	if c == nil {
		if l.byName == nil {
			l.byName = map[string]*dispatched{}
		}
		c = &dispatched{name: cell, unwanted: l.crowded}
		l.byName[cell], l.cells = c, append(l.cells, c)
	}
	c.noted, c.work = now, c.work+work
	return c.unwanted
}

// Measure brings the loads up to date, and yields each cell's.
func (l *Loads) Measure(now mono.Time) iter.Seq2[string, float64] {
	if span := now.Sub(l.measured).Seconds(); span > 0 {
		keep := math.Exp(-span / loadMemory.Seconds())
		l.measured, l.cells = now, slices.DeleteFunc(l.cells, func(c *dispatched) bool {
			if c.load, c.work = keep*c.load+(1-keep)*c.work.Seconds()/span, 0; !c.unwanted {
				c.expected *= keep
			}
			if now.Sub(c.noted) > goneAfter {
				delete(l.byName, c.name)
			}
			return l.byName[c.name] == nil
		})
	}
	return func(yield func(string, float64) bool) {
		for _, c := range l.cells {
			if !yield(c.name, c.load) {
				return
			}
		}
	}
}

// Limit takes the mean load of the zone's relays, and decides which cells to keep.
func (l *Loads) Limit(mean float64) {
	limit, kept, count := max(mean, cellLoad), 0.0, 0.0 // A lighter load is no reason to move a cell.
	for _, c := range l.cells {
		if c.unwanted && c.expected == 0 && count > 0 {
			c.expected = kept / count
		}
		if c.unwanted = kept > limit || c.unwanted && kept > roomyShare*limit; c.unwanted {
			c.expected = max(c.expected, c.load)
		} else {
			kept, count = kept+c.load+c.expected, count+1
		}
	}
	l.crowded = kept > limit
}
