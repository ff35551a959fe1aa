package choose

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// ceilings keeps a client's coverage of each segment and plan under the terms'
// ceilings. Prices normally do that. Ceilings bind when a client's requests are
// unlike those that the prices were made from: after a release that inflates
// hints, say. They bind only for as long as prices need to catch up: a client that
// stays over its ceiling is by then in the sample, and is just unlike the others.
// Requests only count, and each renewal turns the counts into the
// share of choices to keep.
type ceilings struct {
	terms   *pb.Terms
	renewed mono.Time
	// A row for each segment: a cell for each plan, then one for all requests.
	cells []ceilingCell
}

type ceilingCell struct {
	count           atomic.Uint32 // since the last renewal
	wanted, allowed float32       // recently
	keep            float32
	// over is for how long the ceiling has been passed.
	over time.Duration
}

func (c *ceilings) row(segment int) []ceilingCell {
	width := len(c.terms.Plans) + 1
	return c.cells[segment*width:][:width]
}

// admit counts a request that wants plan, or none if it is negative, and
// returns the chance that it may have it.
func (c *ceilings) admit(segment, plan int) float64 {
	if len(c.cells) == 0 { // Terms with no segments allow nothing.
		return 0
	}
	row := c.row(segment)
	if offered := &row[len(row)-1].count; offered.Load() < countsPerRenewal {
		offered.Add(1)
		if plan >= 0 {
			row[plan].count.Add(1)
		}
	}
	if plan < 0 {
		return 1
	}
	return c.keep(segment, plan)
}

// keep is the chance that a request may have the plan that it wants.
func (c *ceilings) keep(segment, plan int) float64 { return float64(c.row(segment)[plan].keep) }

// renew returns the successor of c, which may be nil, under new terms.
func (c *ceilings) renew(now mono.Time, terms *Compiled) *ceilings {
	t := terms.terms
	next := &ceilings{terms: t, renewed: now, cells: make([]ceilingCell, len(t.Segments)*(len(t.Plans)+1))}
	if c != nil && c.sameShape(t) {
		next.carry(c)
	}
	for i := range next.cells {
		cell := &next.cells[i]
		// A client sees few requests, so only a clear excess counts.
		if cell.keep = 1; cell.wanted > cell.allowed+3*float32(math.Sqrt(float64(cell.allowed+1))) {
			lifted := min(max(float32(cell.over-ceilingHolds)/float32(ceilingLifts), 0), 1)
			cell.keep = lifted + (1-lifted)*cell.allowed/cell.wanted
		}
	}
	return next
}

func (c *ceilings) sameShape(t *pb.Terms) bool {
	return slices.EqualFunc(c.terms.Plans, t.Plans, func(a, b *pb.PlanTerms) bool { return a.Name == b.Name }) &&
		slices.EqualFunc(c.terms.Segments, t.Segments, func(a, b *pb.SegmentTerms) bool { return a.Name == b.Name })
}

// carry takes over old's counts, each against the ceiling that it was made under.
func (c *ceilings) carry(old *ceilings) {
	for s, segment := range old.terms.Segments {
		from, to := old.row(s), c.row(s)
		offered := from[len(from)-1].count.Load()
		for p := range min(len(segment.Plans), len(from)-1) {
			to[p].wanted = from[p].wanted*ceilingMemory + float32(from[p].count.Load())
			to[p].allowed = from[p].allowed*ceilingMemory + float32(segment.Plans[p].Ceiling*float64(offered))
			if to[p].wanted > to[p].allowed {
				// Time without renewals is time in which the leader heard nothing either.
				to[p].over = from[p].over + min(c.renewed.Sub(old.renewed), staleAfter)
			}
		}
	}
}
