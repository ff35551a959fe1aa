package uplift

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"time"
)

const (
	pendingSeconds = 5
	// The latest requests lack outcomes if they have fewer than the earlier ones by pendingSigmas standard errors.
	// That matters if, by number or by size, they have under pendingRatio as much, and lack over leastPending of the whole.
	pendingRatio, pendingSigmas, leastPending = 0.8, 4.5, 0.02
	// The first watchedSegments are also judged alone. They need more evidence, since there are many.
	watchedSegments, segmentSigmas = 1024, 5.5
	// A timeline is thinned at maxTimes, to 2 to the power timeBits for each doubling of age.
	maxTimes, timeBits = 1024, 4
)

// answered counts the requests of some time, their outcomes, and the sum of the outcomes' sizes.
type answered struct{ requests, outcomes, size float64 }

func (a answered) plus(k float64, b answered) answered {
	return answered{a.requests + k*b.requests, a.outcomes + k*b.outcomes, a.size + k*b.size}
}

func (a answered) rate() float64 { return a.outcomes / a.requests }

func (a answered) sizeRate() float64 { return a.size / a.requests }

// A timeline counts by time of issue, in units of pendingSeconds.
type timeline map[int64]answered

// add does nothing to a nil timeline.
func (l timeline) add(r *Record) {
	if l == nil {
		return
	}
	at := r.Issued / pendingSeconds
	own := answered{indicator(r.First), indicator(r.HasOutcome), indicator(r.HasOutcome) * math.Abs(r.Outcome)}
	if l[at] = l[at].plus(1, own); len(l) >= maxTimes {
		l.thin()
	}
}

func (l timeline) thin() {
	times := slices.Sorted(maps.Keys(l))
	for _, at := range times {
		coarser := max(bits.Len64(uint64(times[len(times)-1]-at))-1-timeBits, 0)
		if start := at >> coarser << coarser; start != at {
			l[start] = l[start].plus(1, l[at])
			delete(l, at)
		}
	}
}

// Pending is the outcomes that seem to be still on their way.
type Pending struct {
	// Segment is set if the lack shows only in some segments. It is the one that lacks most.
	Segment *string `json:"segment,omitempty"`
	// The requests from Since on have clearly fewer outcomes than earlier ones.
	Since time.Time `json:"since"`
	// Share is how many they lack, of all that the period would have. It is too low if the earlier ones lack some too.
	Share float64 `json:"share"`
	// BySize is set if the outcomes are few but large. Share is then of the outcomes' total size.
	BySize bool `json:"by_size,omitempty"`
}

// Pending returns nil if the latest requests have about as many outcomes as the others, in each segment.
func (t *Tally) Pending() *Pending {
	t.notices.settleAll(t.count)
	if all := t.whereAnswered().pending(pendingSigmas); all != nil {
		return all
	}
	var most *Pending
	for _, s := range t.segments {
		if p := s.answered.pending(segmentSigmas); p != nil && (most == nil || p.Share > most.Share) {
			most, p.Segment = p, &s.name
		}
	}
	return most
}

// whereAnswered leaves out the segments that have never had the outcome, if each has its own timeline. They may be another service's.
func (t *Tally) whereAnswered() timeline {
	sum, some := timeline{}, false
	for _, s := range t.segments {
		if s.answers.Outcomes == 0 {
			some = true
			continue
		}
		for at, a := range s.answered {
			sum[at] = sum[at].plus(1, a)
		}
	}
	if !some || len(t.segments) > watchedSegments {
		return t.answered
	}
	return sum
}

func (l timeline) pending(leastSigmas float64) *Pending {
	times := slices.Sorted(maps.Keys(l))
	var all, before answered
	for _, a := range l {
		all = all.plus(1, a)
	}
	var pending *Pending
	clearest := leastSigmas
	// The floor keeps a few missing outcomes from looking like proof where nearly every request has one.
	variance := all.rate() * max(1-all.rate(), leastPending)
	for _, at := range times {
		after := all.plus(-1, before)
		sigmas := (before.rate() - after.rate()) / math.Sqrt(variance*(1/before.requests+1/after.requests))
		for i, rate := range []func(answered) float64{answered.rate, answered.sizeRate} {
			if share := 1 - rate(all)/rate(before); sigmas > clearest && rate(after) < pendingRatio*rate(before) && share > leastPending {
				pending, clearest = &Pending{Since: time.Unix(at*pendingSeconds, 0).UTC(), Share: share, BySize: i == 1}, sigmas
			}
		}
		before = before.plus(1, l[at])
	}
	return pending
}
