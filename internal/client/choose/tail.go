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
	*tailCounts
	recent Tail
	trim   float64
	pace   *pace
	misses *misses
}

// tailCounts is of the baselines that have ended since the last renewal. Every
// ownTail of a client has the same one, since the slowest outlast several.
type tailCounts struct {
	requests atomic.Uint32
	over     [len(TailMarks)]atomic.Uint32
}

// misses counts one client's latest plans that held a reply in vain, since the last that was served.
// While every plan is late, every reply is held to the very cutoff, and gains nothing by it.
// A fall in p99 that the client has yet to see would then slow them all, and not a few.
type misses struct{ run atomic.Int32 } // a lost update does no harm

func (m *misses) add(n int32) {
	was := m.run.Load()
	if run := min(max(was+n, 0), mostMisses); run != was {
		m.run.Store(run)
	}
}

func (m *misses) trim() float64 { return missTrims[m.run.Load()] }

// Ended tells the client that made d how its request ended, and how long its baseline was held.
func (d *Decision) Ended(ending Reason, held time.Duration) {
	switch {
	case d.tail == nil || d.Plan == nil:
	case ending == Late && float64(held) > missHeld*float64(d.Cutoff):
		d.tail.misses.add(1)
	case ending == Enhanced || ending == Dark:
		d.tail.misses.add(-mostMisses)
	}
}

// pace follows how quick one client's last few baselines were. When baseline gets faster,
// the leader takes over half a second to lower the cutoff, and replies held to the old one
// would break the promise. A tail takes hundreds of requests to measure, but a sharp fall
// in the median shows in two or three.
type pace struct {
	// mean is of paceSample plus the margin, so it is negative only if baseline is clearly quick.
	mean atomic.Uint64 // the bits of a float64; a lost update does no harm
	_    [56]byte      // Every decision reads cut, which changes less often.
	cut  atomic.Uint64 // likewise: the share to take off the safe cutoff
}

func paceSample(took, median time.Duration) float64 {
	return min(max(math.Log(float64(took)/float64(median)), paceLeast), paceMost)
}

// PaceMargin is the margin for a baseline with the given quantiles: the wider it is
// spread, the further a few requests stray by chance.
func PaceMargin(quantile func(q float64) time.Duration) float64 {
	const points = 20
	var mean, squares float64
	median := quantile(0.5)
	for i := range points {
		x := paceSample(quantile((float64(i)+0.5)/points), median)
		mean, squares = mean+x/points, squares+x*x/points
	}
	return paceSpreads*math.Sqrt(max(squares-mean*mean, 0)) - mean
}

func (p *pace) observe(sample float64) {
	mean := math.Float64frombits(p.mean.Load())
	mean += (sample - mean) * paceGain
	p.mean.Store(math.Float64bits(mean))
	if cut := math.Float64bits(max(0, 1-math.Exp(paceSlope*mean))); cut != p.cut.Load() {
		p.cut.Store(cut)
	}
}

// cut is the share that this client takes off the safe cutoff.
func (o *ownTail) cut() float64 {
	return max(o.trim, o.misses.trim(), math.Float64frombits(o.pace.cut.Load()))
}

// renew returns the successor of o, which may be nil.
func (o *ownTail) renew() *ownTail {
	next := &ownTail{tailCounts: &tailCounts{}, pace: &pace{}, misses: &misses{}}
	if o != nil {
		next.tailCounts, next.recent, next.pace, next.misses = o.tailCounts, o.recent, o.pace, o.misses
		next.misses.add(-1)
		next.recent.Fade(tailMemory)
		next.recent.Requests += float64(o.requests.Swap(0))
		for i := range o.over {
			next.recent.Over[i] += float64(o.over[i].Swap(0))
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
	own := d.inTail
	if own {
		d.tail.requests.Add(1)
	}
	// A busy client goes on with a sample, picked by the last digits of the time.
	if d.tail != nil && d.median > 0 && (own || took%busyPaceSample == 0) {
		d.tail.pace.observe(paceSample(took, d.median) + d.paceMargin)
	}
	for i, mark := range TailMarks {
		if over[i] = float64(took) > mark*float64(d.SafeCutoff); over[i] && own {
			d.tail.over[i].Add(1)
		}
	}
	return over, true
}
