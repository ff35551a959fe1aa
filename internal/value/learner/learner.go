// Package learner learns how a plan's uplift depends on the bins of a request's features.
//
// The model is uplift = level x (1 + the sum of the bins' weights). Each segment and version has a
// level of its own, which the running estimator measures, and they share a plan's weights. Weights
// are zero until the records show otherwise, so with nothing to learn, segments alone decide.
//
// Nothing here does I/O or reads a clock, and nothing is safe for concurrent use.
package learner

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/value/token"
)

const (
	// These bound memory. A plan takes up to 260 kB, and a cell up to 25 kB.
	maxPlans, maxCells = 128, 1024
	// A cell is forgotten after memory without records, or after crowdedMemory if another needs the room.
	memory, crowdedMemory = 7 * 24 * time.Hour, time.Hour
	sweepEvery            = time.Minute
	// For redrawSeconds after bins are redrawn, some clients still have the old ones.
	redrawSeconds = 10
)

// A Learner holds the sums that weights are fitted to. The zero value is ready for use.
// The names of its fields, and of theirs, are the format that it is saved in.
type Learner struct {
	Layouts      map[uint32]*layout
	Plans, Cells int
	Swept        time.Duration
	Crowded      bool // A record has found no room since then.
}

type layout struct {
	Cuts uint32
	// Redrawn is the time of the first token that had each feature's present bins.
	Redrawn [token.MaxFeatures]int64
	Plans   map[string]*plan
}

// A Sample is what one record says. Effect has the mean Reach x uplift, and the variance Noise.
type Sample struct {
	// Plan is "" for a sample of the outcome itself, and not of an uplift.
	Segment, Plan, Version string
	Features               token.Features
	Issued                 int64
	Effect, Reach, Noise   float64
	// Overlap is the part of Noise that is cancelled by the request's notice, which came Delay seconds earlier.
	Overlap, Delay float64
	// Range is the width of the segment's usual outcomes, which is infinite until enough have come.
	Range float64
	// Outcome is zero for a notice.
	Outcome float64
}

// Observe adds a sample that arrived at now, on a steady clock.
func (l *Learner) Observe(now time.Duration, s *Sample) {
	if now-l.Swept > sweepEvery {
		l.sweep(now)
	}
	own, p, c := l.place(now, s)
	if c == nil {
		l.Crowded = true
		return
	}
	bins := own.current(s)
	c.add(now, s, bins)
	p.Pairs.add(now, s.Reach, bins)
}

// place finds or makes a sample's cell. That is nil if there is no room.
func (l *Learner) place(now time.Duration, s *Sample) (own *layout, p *plan, c *cell) {
	key := cellKey{s.Segment, s.Version}
	if own = l.Layouts[s.Features.Layout]; own != nil {
		if p = own.Plans[s.Plan]; p != nil {
			c = p.Cells[key]
		}
	}
	if c != nil || l.Cells >= maxCells || p == nil && l.Plans >= maxPlans {
		return own, p, c
	}
	if l.Layouts == nil {
		l.Layouts = map[uint32]*layout{}
	}
	if own == nil {
		own = &layout{Plans: map[string]*plan{}}
		l.Layouts[s.Features.Layout] = own
	}
	if p == nil {
		p = &plan{Cells: map[cellKey]*cell{}}
		own.Plans[s.Plan], l.Plans = p, l.Plans+1
	}
	c = &cell{Born: now, Folded: now}
	p.Cells[key], l.Cells = c, l.Cells+1
	return own, p, c
}

// current returns a sample's bins. It follows a redrawing of bins, and a feature that was binned otherwise counts as absent.
func (l *layout) current(s *Sample) (bins uint64) {
	bins = s.Features.Bins
	for i := 0; i < token.MaxFeatures && s.Features.Cuts != l.Cuts; i++ {
		switch change := (s.Features.Cuts ^ l.Cuts) & (3 << (2 * i)); {
		case change == 0:
		case s.Issued <= l.Redrawn[i]+redrawSeconds:
			bins &^= (token.FeatureBins - 1) << (4 * i)
		default:
			l.Cuts, l.Redrawn[i] = l.Cuts^change, s.Issued
			for _, p := range l.Plans {
				p.forget(i)
			}
		}
	}
	return bins
}

func (l *Learner) sweep(now time.Duration) {
	longest := memory
	if l.Crowded {
		longest = crowdedMemory
	}
	l.Swept, l.Crowded, l.Plans, l.Cells = now, false, 0, 0
	maps.DeleteFunc(l.Layouts, func(_ uint32, own *layout) bool {
		maps.DeleteFunc(own.Plans, func(_ string, p *plan) bool {
			maps.DeleteFunc(p.Cells, func(_ cellKey, c *cell) bool { return now-c.Used > longest })
			l.Cells += len(p.Cells)
			return len(p.Cells) == 0
		})
		l.Plans += len(own.Plans)
		return len(own.Plans) == 0
	})
}

// Clone returns a copy that later records do not change.
func (l *Learner) Clone() Learner {
	clone := *l
	clone.Layouts = cloneMap(l.Layouts, func(own *layout) {
		own.Plans = cloneMap(own.Plans, func(p *plan) {
			p.Pairs.Sums = slices.Clone(p.Pairs.Sums)
			p.Cells = cloneMap(p.Cells, func(c *cell) {
				c.each(func(s *sums) { s.Bins = slices.Clone(s.Bins) })
			})
		})
	})
	return clone
}

func cloneMap[K comparable, V any](m map[K]*V, unshare func(*V)) map[K]*V {
	clone := make(map[K]*V, len(m))
	for key, v := range m {
		clone[key] = new(*v)
		unshare(clone[key])
	}
	return clone
}
