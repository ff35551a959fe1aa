package choose

import (
	"math"
	"sync/atomic"
	"time"
)

// floor is about the least time that one client's baselines take for their size: that of those that meet no queue.
// Sizes and queues spread times so widely that a fall of a third takes the pace many requests to see,
// and every reply held meanwhile is a slow one. But a single baseline under the floor shows it.
//
// Times are taken relative to the median of the terms, which moves as their cutoff does. So a fall counts
// until the leader has followed it, and a rise that the leader has followed raises the floor at once.
type floor struct {
	times ownTimes
	// cut is the share that the latest baselines take off the cutoff.
	cut atomic.Uint64 // the bits of a float64; a lost update does no harm
}

// level is the floor as a relative time, or 0 if it is not known.
func (f *floor) level() time.Duration {
	if f.times.sumUp(); f.times.count < floorSamples {
		return 0
	}
	return f.times.quantile(floorQuantile)
}

// relative is the time for a unit of size, were the median a second.
func (d *Decision) relative(took time.Duration) time.Duration {
	return time.Duration(min(float64(took)/float64(d.tail.pooledMedian)/d.size, mostRelative) * float64(time.Second))
}

// fall is the share that a baseline's time takes off the cutoff.
func (d *Decision) fall(took time.Duration) float64 {
	if d.SafeCutoff <= 0 || d.tail == nil || d.tail.floor == 0 || d.tail.pooledMedian <= 0 {
		return 0
	}
	under := floorBand * float64(d.relative(took)) / float64(d.tail.floor)
	if under >= 1 {
		return 0
	}
	return min(1-math.Pow(under, floorSlope), mostFloorCut)
}

// noteFall lets a baseline shorten the next few requests' cutoffs too, since those may meet queues and show nothing.
func (d *Decision) noteFall(took time.Duration) {
	if d.tail == nil || d.tail.pooledMedian <= 0 {
		return
	}
	f := &d.tail.falls
	if d.inTail {
		f.times.add(d.relative(took))
	}
	was := math.Float64frombits(f.cut.Load())
	if cut := max(d.fall(took), was-floorRelease, 0); cut != was {
		f.cut.Store(math.Float64bits(cut))
	}
}

// Wait is the longest that a baseline which took so long may be held, or 0 if only the cutoff limits that.
func (d *Decision) Wait(took time.Duration) time.Duration {
	fall := d.fall(took)
	if fall == 0 {
		return d.MaxWait
	}
	wait := max(time.Duration(float64(d.SafeCutoff)*(1-d.tail.trim)*(1-fall))-took, 1)
	if d.MaxWait > 0 {
		return min(wait, d.MaxWait)
	}
	return wait
}
