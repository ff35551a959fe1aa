package twin

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// Baseline's peak is the most that it has used in any one period of the last one to two peakMemory. It is trusted after peakPeriods.
	peakMemory, peakPeriods = time.Minute, 30
	// Extra work stays firstMargin of the quota below that. A throttle in which it had a part doubles the margin until the peak is forgotten.
	firstMargin = 0.1
)

// quota keeps extra work to the part of a shared CPU quota that baseline's busiest period has left.
// The zero value is no quota.
type quota struct {
	limit, period time.Duration
	margin        float64
	peak, older   time.Duration
	since, agedAt mono.Time
	// recent spans at least one period, since it is not known where the kernel's begin.
	recent []clocks
	// unseen is core-time that a loading copy may have used, beyond what its clocks have shown.
	unseen time.Duration
	// These are as of the last count.
	throttles int64
	copy      time.Duration
}

// clocks has the core-time that baseline and extra work had used by some time. The sidecar's counts as extra work's.
type clocks struct {
	at              mono.Time
	baseline, extra time.Duration
}

func newQuota(now mono.Time, limit, period time.Duration) quota {
	return quota{limit: limit, period: period, margin: firstMargin, since: now, agedAt: now}
}

func (q *quota) observe(now clocks) {
	if q.limit == 0 {
		return
	}
	q.recent = append(q.recent, now)
	for len(q.recent) > 2 && now.at.Sub(q.recent[1].at) >= q.period {
		q.recent = q.recent[1:]
	}
	if now.at.Sub(q.agedAt) > peakMemory {
		q.peak, q.older, q.agedAt, q.margin = 0, q.peak, now.at, max(q.margin/2, firstMargin)
	}
	then := q.recent[0]
	q.peak = max(q.peak, time.Duration(float64(now.baseline-then.baseline)*float64(q.period)/float64(max(now.at.Sub(then.at), q.period))))
}

// count takes how many periods the kernel has ever ended early, and the copy's core-time.
func (q *quota) count(throttles int64, copy time.Duration) {
	if throttles > q.throttles && copy > q.copy {
		q.margin = min(2*q.margin, 1)
	}
	q.throttles, q.copy = throttles, copy
}

// allowance is the core-time that extra work may use in any one period.
func (q *quota) allowance(now mono.Time) time.Duration {
	if now.Sub(q.since) < peakPeriods*q.period {
		return 0
	}
	return max(time.Duration((1-q.margin)*float64(q.limit))-max(q.peak, q.older), 0)
}

// width is how many cores the quota could fill, or zero if there is none.
func (q *quota) width() int {
	return int(math.Ceil(float64(q.limit) / float64(max(q.period, 1))))
}

// cores is the allowance as a number of cores.
func (q *quota) cores(now mono.Time) float64 {
	if q.limit == 0 {
		return math.Inf(1)
	}
	return float64(q.allowance(now)) / float64(q.period)
}

// spent reports whether extra work must wait for now.
func (q *quota) spent() bool {
	if len(q.recent) == 0 {
		return q.limit > 0
	}
	now := q.recent[len(q.recent)-1]
	return now.extra-q.recent[0].extra >= q.allowance(now.at)
}
