package choose

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

// Times are counted in buckets that are 9% wide, from 16 µs to 67 s.
const (
	leastTime        = 16 * time.Microsecond
	bucketsPerOctave = 8
	timeBuckets      = 22 * bucketsPerOctave
)

// ownTimes is the distribution of one client's recent baselines. It is of times and not of shares
// of the cutoff, so it stays true when the cutoff moves. Only add may be called from anywhere.
type ownTimes struct {
	// fresh counts those that have ended since sumUp, and freshCount is their sum.
	freshCount atomic.Uint32
	fresh      [timeBuckets]atomic.Uint32

	count  float64
	recent [timeBuckets]float64
}

func (t *ownTimes) add(took time.Duration) {
	bucket := int(bucketsPerOctave * math.Log2(float64(max(took, leastTime))/float64(leastTime)))
	t.fresh[min(bucket, timeBuckets-1)].Add(1)
	t.freshCount.Add(1)
}

// sumUp fades the recent counts, and adds the fresh ones.
func (t *ownTimes) sumUp() {
	fresh := t.freshCount.Swap(0)
	if fresh == 0 {
		return
	}
	keep := max(tailMemory, 1-float64(fresh)/leastRemembered)
	t.count = 0
	for i := range t.recent {
		t.recent[i] = t.recent[i]*keep + float64(t.fresh[i].Swap(0))
		t.count += t.recent[i]
	}
}

// mostP99 is the longest that p99 is likely to be. With too few requests to
// tell, it goes by the slowest, and allows for those that have yet to be seen.
func (t *ownTimes) mostP99() (most time.Duration, known bool) {
	if t.count == 0 {
		return 0, false
	}
	slow := t.passedBy(max(fewestOverP99(t.count), slowestWeight))
	return time.Duration(float64(slow) * (1 + unseenSlack/t.count)), true
}

// leastP99 is the shortest that p99 is likely to be, or zero while there are few requests.
func (t *ownTimes) leastP99() time.Duration {
	if t.count < leastRemembered/2 {
		return 0
	}
	return t.passedBy(t.count/100 + tailSigmas*math.Sqrt(t.count/100))
}

func (t *ownTimes) quantile(q float64) time.Duration { return t.passedBy((1 - q) * t.count) }

// passedBy is the time that n of the recent baselines took longer than. n is positive.
func (t *ownTimes) passedBy(n float64) time.Duration {
	for i, here := range slices.Backward(t.recent[:]) {
		if here >= n {
			return time.Duration(float64(leastTime) * math.Exp2((float64(i+1)-n/here)/bucketsPerOctave))
		}
		n -= here
	}
	return leastTime
}
