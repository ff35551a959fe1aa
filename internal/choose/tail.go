package choose

import (
	"math"
	"sync/atomic"
	"time"
)

// TailMarks are the shares of the safe cutoff at which a group's tail is counted.
var TailMarks = [...]float64{1, 0.85, 0.7, 0.55, 0.4}

// Tail counts how often a group's baselines pass each of TailMarks. The cutoff
// comes from all requests together, so it can be above the p99 of one shard or
// one client that is faster than the rest.
type Tail struct {
	Requests float64
	Over     [len(TailMarks)]float64
}

// Fade keeps a share of the counts.
func (t *Tail) Fade(keep float64) {
	t.Requests *= keep
	for i := range t.Over {
		t.Over[i] *= keep
	}
}

// Trim is the share to take off the safe cutoff so that it is not clearly above the group's p99.
func (t *Tail) Trim() float64 {
	expected := t.Requests / 100
	for i, mark := range TailMarks {
		if t.Over[i] >= expected-tailSigmas*math.Sqrt(expected) {
			return 1 - mark
		}
	}
	return 1
}

// ownTail is the Tail of one client. Requests count, and each renewal sums up.
type ownTail struct {
	requests atomic.Uint32
	over     [len(TailMarks)]atomic.Uint32

	recent Tail
	trim   float64
}

// renew returns the successor of o, which may be nil.
func (o *ownTail) renew() *ownTail {
	next := &ownTail{}
	if o != nil {
		next.recent = o.recent
		next.recent.Fade(tailMemory)
		next.recent.Requests += float64(o.requests.Load())
		for i := range o.over {
			next.recent.Over[i] += float64(o.over[i].Load())
		}
		next.trim = next.recent.Trim()
	}
	return next
}

// BaselineTook tells the client that made d how long baseline took. It returns
// which of TailMarks that passed, and false if the request's tail is not counted.
func (d *Decision) BaselineTook(took time.Duration) (over [len(TailMarks)]bool, counted bool) {
	if d.SafeCutoff <= 0 {
		return over, false
	}
	own := d.tail != nil && d.tail.requests.Load() < countsPerRenewal
	if own {
		d.tail.requests.Add(1)
	}
	for i, mark := range TailMarks {
		if over[i] = float64(took) > mark*float64(d.SafeCutoff); over[i] && own {
			d.tail.over[i].Add(1)
		}
	}
	return over, true
}
