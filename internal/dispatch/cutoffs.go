package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/control/tail"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A cell's windows have at least cellWindow requests, as those in which a zone is judged do.
	cellWindow = 1000
	// mostQueue trades harvest on busy hosts for how deep a sudden fall in load the promise survives: see journal/a-window-that-spans-a-fall.md.
	mostQueue = 3
	// An endpoint with no request for tailLasts is forgotten.
	tailLasts = 2 * time.Minute
)

// tails follows each endpoint's p99 in the cell, by the leader's rule. The leader's cutoff comes from the
// whole fleet's, so replies that are held to it would break the promise in a calmer cell or zone.
type tails map[string]*cellTail

type cellTail struct {
	times tail.Tail
	falls fallWatch
	// cutoff is 0 until it is known. told is the one that clients last got.
	cutoff, told time.Duration
	// inherited is a predecessor's cutoff, or 0. It is a bound until the cell's own windows are known, since the first may all be slow ones.
	inherited time.Duration
}

func newCellTail(now mono.Time, cutoff time.Duration) *cellTail {
	return &cellTail{times: tail.Tail{LeastWindow: cellWindow, MostQueue: mostQueue, Seen: now}, falls: fallWatch{openedAt: now}, cutoff: cutoff, inherited: cutoff}
}

// learn takes a step's reports, and baseline's use of the cell's busiest pool.
func (all tails) learn(now mono.Time, reports []*pb.EndpointReport, busy float64) {
	maps.DeleteFunc(all, func(_ string, t *cellTail) bool { return now.Sub(t.times.Seen) > tailLasts })
	for _, r := range reports {
		if all[r.Name] == nil && len(r.Plans) > 0 && len(all) < meter.MaxEndpoints {
			all[r.Name] = newCellTail(now, 0)
		}
		if t := all[r.Name]; t != nil {
			t.learn(now, r, busy)
		}
	}
}

// tell returns the cutoffs that are known, for clients.
func (all tails) tell(now mono.Time) (cutoffs []*pb.CellCutoff) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if t := all[name]; t.cutoff > 0 {
			t.told = t.falls.shorten(now, t.cutoff)
			cutoffs = append(cutoffs, &pb.CellCutoff{Endpoint: name, SafeCutoffUs: t.told.Microseconds(), Watched: t.falls.watched})
		}
	}
	return cutoffs
}

// save returns the cutoffs that are known, without any passing fall.
func (all tails) save() (cutoffs []*pb.CellCutoff) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if t := all[name]; t.cutoff > 0 {
			cutoffs = append(cutoffs, &pb.CellCutoff{Endpoint: name, SafeCutoffUs: t.cutoff.Microseconds()})
		}
	}
	return cutoffs
}

// restore takes a predecessor's cutoffs.
func (all tails) restore(now mono.Time, cutoffs []*pb.CellCutoff) {
	for _, c := range cutoffs[:min(len(cutoffs), meter.MaxEndpoints)] {
		all[c.Endpoint] = newCellTail(now, time.Duration(c.SafeCutoffUs)*time.Microsecond)
	}
}

func (t *cellTail) learn(now mono.Time, r *pb.EndpointReport, busy float64) {
	t.times.Learn(now, r, busy)
	switch {
	case t.inherited <= 0 || t.times.Known == 1:
		t.cutoff = t.times.InCell(busy)
	case t.times.Low.P99 > 0:
		t.cutoff = min(t.times.InCell(busy), t.inherited)
	}
	t.falls.learn(now, r, t.cutoff)
}

// busiest is baseline's use of the reserved pool that it uses most.
func (c *Cell) busiest() (busy float64) {
	cores, spare := map[string]float64{}, map[string]float64{}
	for _, h := range c.hosts {
		if !h.Opportunistic && h.reached() {
			cores[h.Pool] += float64(max(h.Cores, 1))
			spare[h.Pool] += h.spare
		}
	}
	for pool, all := range cores {
		busy = max(busy, 1-spare[pool]/all)
	}
	return busy
}
