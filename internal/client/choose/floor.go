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
// Times are taken relative to the fleet's floor, which the leader lowers only once its cutoff has followed. So a fall counts
// until then, and a rise raises the floor. The median would not do: as load rises, every baseline that met no queue would look like a fall.
type floor struct {
	times ownTimes
	// cut is the share that the latest baselines take off the cutoff.
	cut atomic.Uint64 // the bits of a float64; a lost update does no harm
	// far says that the last baseline was far under the floor.
	far atomic.Bool
	// size is the mean of the latest requests'.
	size atomic.Uint64 // as cut
}

// level is the floor as a relative time, or 0 if it is not known.
func (f *floor) level() time.Duration {
	if f.times.sumUp(); f.times.count < floorSamples {
		return 0
	}
	return f.times.quantile(floorQuantile)
}

// relative is the time for a unit of size, were the fleet's floor a second.
func (d *Decision) relative(took time.Duration) time.Duration {
	return time.Duration(min(float64(took)/float64(d.tail.unit)/d.size, mostRelative) * float64(time.Second))
}

// overFloor is a baseline's time over the floor, which is infinite if that is not known.
func (d *Decision) overFloor(took time.Duration) float64 {
	if d.SafeCutoff <= 0 || d.tail == nil || d.tail.floor == 0 || d.tail.unit <= 0 {
		return math.Inf(1)
	}
	return float64(d.relative(took)) / float64(d.tail.floor)
}

// fallOf is the share that a baseline takes off the cutoff.
func (d *Decision) fallOf(overFloor float64) float64 {
	band := floorBand
	if d.watched {
		band = watchedFloorBand
	}
	if band*overFloor >= 1 {
		return 0
	}
	return min(1-math.Pow(band*overFloor, floorSlope), mostFloorCut)
}

// weigh is how much one baseline counts. A cut that chance seldom makes counts in full, however busy the client is.
// A large request makes such cuts all the time where baseline has a fixed part, since that is then little for its size.
func (d *Decision) weigh(cut float64) float64 {
	if cut > sureFloorCut && d.size <= largeSize*math.Float64frombits(d.tail.falls.size.Load()) {
		return 1
	}
	return d.tail.weight
}

// noteFall lets a baseline shorten the next few requests' cutoffs too, since those may meet queues and show nothing.
// One that is far under the floor must follow another such: a fall that deep shows in nearly all, and a cache hit comes alone.
func (d *Decision) noteFall(took time.Duration) {
	if d.tail == nil || d.tail.unit <= 0 {
		return
	}
	f := &d.tail.falls
	if d.inTail {
		f.times.add(d.relative(took))
		mean := math.Float64frombits(f.size.Load())
		f.size.Store(math.Float64bits(mean + (d.size-mean)*sizeGain))
	}
	over := d.overFloor(took)
	fall, far := d.fallOf(over), over < farUnderFloor
	if far != f.far.Load() {
		if f.far.Store(far); far {
			fall = 0
		}
	}
	was := math.Float64frombits(f.cut.Load())
	if cut := max(was+max(fall-was, -floorRelease)*d.weigh(max(fall, was)), 0); cut != was {
		f.cut.Store(math.Float64bits(cut))
	}
}

// Wait is the longest that a baseline which took so long may be held, or 0 if only the cutoff limits that.
func (d *Decision) Wait(took time.Duration) time.Duration {
	fall := d.fallOf(d.overFloor(took))
	if fall == 0 {
		return d.MaxWait
	}
	wait := max(time.Duration(float64(d.SafeCutoff)*(1-d.tail.trim)*(1-fall*d.weigh(fall)))-took, 1)
	if d.MaxWait > 0 {
		return min(wait, d.MaxWait)
	}
	return wait
}
