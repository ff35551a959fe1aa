package window

import (
	"slices"
	"time"
)

const (
	// A read is slow if it takes over wholeShare of baseline's Span, and also queueShare of that beyond the store's distance.
	wholeShare, queueShare = 0.12, 0.08
	// While the windows' mean limit is under restingLimit, a store's delay is not extra work's doing. It is judged by restingReads such reads.
	restingLimit, restingReads = 0.1, 8
)

// Span is the time of an endpoint's baseline that slow reads are measured against. It is p99, but less if the median is far
// below that, since a queue delays the median as much as the tail. A median that is lower still may be of requests that read nothing.
func Span(p50, p99 time.Duration) time.Duration { return min(max(2*p50, p99/2), p99) }

// Distance is the part of a store's delay that is not a queue, such as the round trip to another zone. The zero value is none.
//
// It is measured only while extra work rests, or a queue that extra work had made would be allowed to grow. And it counts
// only if reads then take nearly the same time. Reads that vary are large or are queueing, and more of them would delay baseline.
type Distance struct {
	distance time.Duration
	atRest   []time.Duration
}

// Learn takes a sample of plans' slowest reads, made while the windows had that mean limit. span is as in SlowRead.
func (d *Distance) Learn(reads []time.Duration, limit float64, span time.Duration) {
	for _, took := range reads {
		d.distance = min(d.distance, took)
	}
	if d.atRest = append(d.atRest, reads...); limit > restingLimit {
		d.atRest = nil
	}
	if len(d.atRest) < restingReads {
		return
	}
	slices.Sort(d.atRest)
	quickest, usual := d.atRest[0], d.atRest[len(d.atRest)*3/4]
	if d.distance, d.atRest = 0, nil; float64(usual-quickest) <= queueShare*float64(span) {
		d.distance = quickest
	}
}

// Bound takes baseline's quickest read, or 0 if none is known. A plan's reads that all take longer are large, and not distant.
func (d *Distance) Bound(quickest time.Duration) {
	if quickest > 0 {
		d.distance = min(d.distance, quickest)
	}
}

// SlowRead returns how long a read may take. span is the lowest among
// the endpoints that use the store. share, up to 1, scales the queueing that is allowed.
func (d *Distance) SlowRead(span time.Duration, share float64) time.Duration {
	queueing := max(wholeShare*float64(span)-float64(d.distance), queueShare*float64(span))
	return d.distance + time.Duration(share*queueing)
}
