package choose

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// TailMarks are the shares of the safe cutoff at which a shard's tail is counted.
var TailMarks = [...]float64{1, 0.85, 0.7, 0.55, 0.4}

// Tail counts how often a shard's baselines pass each of TailMarks. The cutoff
// comes from all requests together, so it can be above the p99 of a shard that
// is faster than the rest.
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

// Trim is the share to take off the safe cutoff so that it is not clearly above the shard's p99.
func (t *Tail) Trim() float64 {
	for i, mark := range TailMarks {
		if t.Over[i] >= fewestOverP99(t.Requests) {
			return 1 - mark
		}
	}
	return 1
}

// fewestOverP99 is how few of so many requests may pass their p99 by chance.
func fewestOverP99(requests float64) float64 {
	return requests/100 - tailSigmas*math.Sqrt(requests/100)
}

// ownTail is what one client makes of its own baselines for one endpoint, until the next renewal.
// The terms come from all clients together, so a slow one can put them far above this one's p99.
type ownTail struct {
	*tailHistory
	// trim brings the safe cutoff under the client's own p99, if it is clearly above.
	// While there is one, its pace is measured against its own baselines too.
	trim       float64
	safe       time.Duration
	median     time.Duration
	paceMargin float64
	// floor is relative to unit, which is the fleet's floor, or its median if the leader is of version 0.3.
	floor, unit time.Duration
	// quickTrim is for shards whose p99 the terms know only to be under the last of TailMarks.
	quickTrim float64
	// excused is how many late plans in a row shorten no cutoff.
	excused int32
	// weight is how much one baseline counts as a sign of a fall, up to 1.
	weight float64
}

// tailHistory outlasts renewals, as the slowest baselines do.
type tailHistory struct {
	times  ownTimes
	quick  ownTimes // of those shards alone
	pace   pace
	falls  floor
	misses misses
	// unlisted is for how many renewals the terms have left the endpoint out.
	unlisted int
}

// ownTails has an ownTail for each endpoint of the terms.
type ownTails struct {
	index[ownTail]
	histories map[string]*tailHistory // for renew alone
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

func (m *misses) trim(excused int32) float64 { return missTrims[max(m.run.Load()-excused, 0)] }

// Ended tells the client that made d how its request ended, and how long its baseline was held.
func (d *Decision) Ended(ending Reason, held time.Duration) {
	switch {
	case d.tail == nil || d.Plan == nil:
	case ending == Late && float64(held) > missHeld*float64(d.Cutoff):
		d.tail.misses.add(1)
	case ending == Enhanced || ending == Dark:
		d.tail.misses.add(-mostMisses)
	case ending == Refused && d.tail.excused > 0: // In a busy client a run then shows that most replies are held in vain.
		d.tail.misses.add(-1)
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

func (p *pace) observe(sample, weight float64) {
	mean := math.Float64frombits(p.mean.Load())
	mean += (sample - mean) * paceGain * weight
	p.mean.Store(math.Float64bits(mean))
	if cut := math.Float64bits(max(0, 1-math.Exp(paceSlope*mean))); cut != p.cut.Load() {
		p.cut.Store(cut)
	}
}

// cut is the share that this client takes off the safe cutoff. It takes at least a
// share of least off what its own p99 and its cell's cutoff, which may be 0, leave. o is nil for an endpoint with no cutoff.
func (o *ownTail) cut(least float64, inCell time.Duration) float64 {
	if o == nil {
		return 0
	}
	trim := o.trim
	if inCell > 0 && inCell < o.safe {
		trim = max(trim, 1-float64(inCell)/float64(o.safe))
	}
	return trim + (1-trim)*max(least, o.misses.trim(o.excused), math.Float64frombits(o.pace.cut.Load()), math.Float64frombits(o.falls.cut.Load()))
}

// shardTrim is what stands of a shard's trim. A whole one says only that the shard's p99 is under the last of
// TailMarks, so the client goes by its own baselines on such shards. Until it has enough of those, its own trim
// will do if that is as deep: others have then lengthened the cutoff.
func (o *ownTail) shardTrim(trim float64) float64 {
	switch {
	case trim < 1 || o == nil:
		return trim
	case o.quickTrim == 1 && o.trim > 1-TailMarks[len(TailMarks)-1]:
		return 0
	}
	return o.quickTrim
}

// renew returns the successor of t under new terms. A new leader may list no
// endpoints at first, so a history is kept for a while without its endpoint.
func (t ownTails) renew(terms *Compiled) ownTails {
	next := ownTails{histories: t.histories}
	if next.histories == nil {
		next.histories = map[string]*tailHistory{}
	}
	for name, h := range next.histories {
		if h.unlisted++; h.unlisted > unlistedRenewals {
			delete(next.histories, name)
		}
	}
	for _, e := range terms.terms.Endpoints {
		if next.histories[e.Name] == nil {
			next.histories[e.Name] = &tailHistory{}
		}
		insert(&next.index, e.Name, next.histories[e.Name].renew(e))
	}
	return next
}

func (h *tailHistory) renew(e *pb.EndpointTerms) *ownTail {
	h.unlisted = 0
	fresh := h.times.freshCount.Load()
	excused := int32(min(fresh/excuseEach, mostExcused))
	h.misses.add(-1 - excused)
	h.times.sumUp()
	h.quick.sumUp()
	o := &ownTail{tailHistory: h, quickTrim: 1, excused: excused, median: time.Duration(e.MedianUs) * time.Microsecond, paceMargin: e.PaceMargin}
	o.weight = 1 / min(max(float64(fresh)/thinClient, 1), mostBusier)
	o.floor, o.unit = h.falls.level(), cmp.Or(time.Duration(e.FloorUs)*time.Microsecond, o.median)
	safe := time.Duration(e.SafeCutoffUs) * time.Microsecond
	o.safe = safe
	if most, known := h.times.mostP99(); known && most < safe {
		o.trim = 1 - stepUnder(float64(min(most, h.times.quantile(0.99)))/float64(safe))
		o.median, o.paceMargin = min(o.median, h.times.quantile(0.5)), PaceMargin(h.times.quantile)
	}
	if least := float64(h.quick.leastP99()); least < TailMarks[len(TailMarks)-1]*float64(safe) {
		o.quickTrim = 1 - ownShare*least/float64(safe)
	}
	return o
}

// stepUnder is the highest of TailMarks that is under a share of the safe cutoff, or ownShare of a smaller one.
func stepUnder(share float64) float64 {
	for _, mark := range TailMarks {
		if mark < share {
			return mark
		}
	}
	return ownShare * share
}

// BaselineTook tells the client that made d how long baseline took. It returns
// which of TailMarks that passed, and false if the request's tail is not counted.
func (d *Decision) BaselineTook(took time.Duration) (over [len(TailMarks)]bool, counted bool) {
	if d.SafeCutoff <= 0 {
		return over, false
	}
	if d.inTail {
		if d.tail.times.add(took); d.quickShard {
			d.tail.quick.add(took)
		}
	}
	d.noteFall(took)
	// A busy client goes on with a sample, picked by the last digits of the time.
	if o := d.tail; o != nil && o.median > 0 && (d.inTail || took%busyPaceSample == 0) {
		margin := o.paceMargin
		if d.watched {
			margin += watchedPaceMargin
		}
		o.pace.observe(paceSample(took, o.median)+margin, o.weight)
	}
	for i, mark := range TailMarks {
		over[i] = float64(took) > mark*float64(d.SafeCutoff)
	}
	return over, true
}
