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
type answered struct {
	requests, outcomes, size float64
	// These are the enhanced replies among the requests, and their outcomes.
	enhanced, ofEnhanced float64
}

func (a answered) plus(k float64, b answered) answered {
	return answered{a.requests + k*b.requests, a.outcomes + k*b.outcomes, a.size + k*b.size, a.enhanced + k*b.enhanced, a.ofEnhanced + k*b.ofEnhanced}
}

func (a answered) rate() float64 { return a.outcomes / a.requests }

// amongLike compares enhanced replies, and the others, each only with their like, so that a change in how many are enhanced shows no fall.
// It gives the fall in standard errors, by the test of Mantel and Haenszel, and the outcomes that the later requests would have without it.
func (a answered) amongLike(later answered) (sigmas, due float64) {
	kinds := func(a answered) [2]answered {
		enhanced := answered{requests: a.enhanced, outcomes: a.ofEnhanced}
		return [2]answered{enhanced, a.plus(-1, enhanced)}
	}
	var lack, variance float64
	for i, before := range kinds(a) {
		if after := kinds(later)[i]; before.requests == 0 {
			due += after.requests * a.rate()
		} else if after.requests > 0 {
			due += after.requests * before.rate()
			weight := 1 / (1/before.requests + 1/after.requests)
			lack, variance = lack+weight*(before.rate()-after.rate()), variance+weight*before.plus(1, after).variance()
		}
	}
	return lack / math.Sqrt(variance), due
}

// variance has a floor, which keeps a few missing outcomes from looking like proof where nearly every request has one.
func (a answered) variance() float64 { return a.rate() * max(1-a.rate(), leastPending) }

func (a answered) sizeRate() float64 { return a.size / a.requests }

// A timeline counts by time of issue, in units of pendingSeconds.
type timeline map[int64]answered

// add does nothing to a nil timeline.
func (l timeline) add(r *Record) {
	if l == nil {
		return
	}
	at := r.Issued / pendingSeconds
	requests, outcomes, enhanced := indicator(r.First), indicator(r.HasOutcome), indicator(r.Delivered)
	own := answered{requests, outcomes, outcomes * math.Abs(r.Outcome), enhanced * requests, enhanced * outcomes}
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

// Pending is a fall in the latest outcomes that the share of enhanced replies does not explain. They may be on their way.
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
	for _, at := range times {
		after := all.plus(-1, before)
		sigmas := (before.rate() - after.rate()) / math.Sqrt(all.variance()*(1/before.requests+1/after.requests))
		like, due := before.amongLike(after)
		if like < sigmas {
			sigmas = like
		}
		for i, rate := range []func(answered) float64{answered.rate, answered.sizeRate} {
			usual := rate(before) * min(due/(after.requests*before.rate()), 1)
			share := after.requests * (usual - rate(after)) / (before.requests*rate(before) + after.requests*usual)
			if sigmas > clearest && rate(after) < pendingRatio*usual && share > leastPending {
				pending, clearest = &Pending{Since: time.Unix(at*pendingSeconds, 0).UTC(), Share: share, BySize: i == 1}, sigmas
			}
		}
		before = before.plus(1, l[at])
	}
	return pending
}
