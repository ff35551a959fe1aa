package choose

import (
	"math"
	"slices"
	"sync/atomic"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ceilings keeps a client's coverage of each segment and plan under the terms'
// ceilings. Prices normally do that. Ceilings bind when a client's requests are
// unlike those that the prices were made from: after a release that inflates
// hints, say. Requests only count, and each renewal turns the counts into the
// share of choices to keep.
type ceilings struct {
	terms *pb.Terms
	mask  uint64 // a request is counted if its random number has none of these bits
	// A row for each segment: a cell for each plan, then one for all requests.
	cells []ceilingCell
}

type ceilingCell struct {
	count  atomic.Uint32
	recent float32
	keep   float32
}

func (c *ceilings) row(segment int) []ceilingCell {
	width := len(c.terms.Plans) + 1
	return c.cells[segment*width:][:width]
}

// admit counts a request that wants plan, or none if it is negative, and
// returns the chance that it may have it.
func (c *ceilings) admit(segment, plan int, rnd uint64) float64 {
	row := c.row(segment)
	if rnd&c.mask == 0 {
		row[len(row)-1].count.Add(1)
		if plan >= 0 {
			row[plan].count.Add(1)
		}
	}
	if plan < 0 {
		return 1
	}
	return float64(row[plan].keep)
}

// renew returns the successor of c, which may be nil, under new terms.
func (c *ceilings) renew(terms *Compiled) *ceilings {
	t := terms.terms
	next := &ceilings{terms: t, cells: make([]ceilingCell, len(t.Segments)*(len(t.Plans)+1))}
	if c != nil && c.sameShape(t) {
		next.carry(c)
	}
	for s, segment := range t.Segments {
		row := next.row(s)
		offered := float64(row[len(t.Plans)].recent)
		for p := range min(len(segment.Plans), len(t.Plans)) {
			row[p].keep = 1
			// A client sees few requests, so only a clear excess counts.
			allowed := segment.Plans[p].Ceiling * offered
			if wanted := float64(row[p].recent); wanted > allowed+3*math.Sqrt(allowed+1) {
				row[p].keep = float32(allowed / wanted)
			}
		}
	}
	return next
}

func (c *ceilings) sameShape(t *pb.Terms) bool {
	return slices.EqualFunc(c.terms.Plans, t.Plans, func(a, b *pb.PlanTerms) bool { return a.Name == b.Name }) &&
		slices.EqualFunc(c.terms.Segments, t.Segments, func(a, b *pb.SegmentTerms) bool { return a.Name == b.Name })
}

func (c *ceilings) carry(old *ceilings) {
	var counted uint64
	for i := range c.cells {
		n := old.cells[i].count.Load()
		c.cells[i].recent = old.cells[i].recent*ceilingMemory + float32(n)
		counted += uint64(n)
	}
	for requests := counted * (old.mask + 1); requests > 2*countsPerRenewal; requests /= 2 {
		c.mask = c.mask<<1 | 1
	}
}
