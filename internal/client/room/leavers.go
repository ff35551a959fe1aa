package room

import (
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// The latest mostLeavers are kept.
	mostLeavers = 128
	// One timeout shows at ages that differ by up to sameShare of it and sameSlack, since requests queue before their start.
	sameShare, sameSlack = 0.08, time.Millisecond
	// A timeout that chance would show once in n leavers stands for falseShare of the time between leavers, times n to the power doubt,
	// and for longestFinding at most. So callers that leave at random shorten holds for a few times that share of the time.
	falseShare, doubt, longestFinding = 0.002, 0.8, time.Hour
	// Until fewLeavers have been seen, there is taken to be at least firstGap between them.
	fewLeavers, firstGap = 8, 20 * time.Minute
)

// Departure is how much is known of when a caller left.
type Departure int

// The departures.
const (
	// DuringHold is a caller whose reply was ready.
	DuringHold Departure = iota
	// EndedBaseline is one whose baseline failed, as one does at once when it is cancelled.
	EndedBaseline
	// DuringBaseline is one that had left at some time before its baseline ended.
	DuringBaseline
)

// leavers finds the timeouts of an endpoint's callers. Those who time out all leave at one age.
// Those who leave for their own reasons are at least as likely to leave at any earlier one.
type leavers struct {
	latest [mostLeavers]leaver
	seen   int
	found  []timeout // each is shorter than the next, and ends sooner
}

type leaver struct {
	at  mono.Time
	age time.Duration
	how Departure
}

type timeout struct {
	age   time.Duration
	until mono.Time
}

// timeout is the shortest that stands, or 0.
func (l *leavers) timeout(now mono.Time) time.Duration {
	for _, t := range l.found {
		if now < t.until {
			return t.age
		}
	}
	return 0
}

// note takes a caller that left at the given age of its request. None can be seen to leave before unseen.
func (l *leavers) note(now mono.Time, age, unseen time.Duration, how Departure) {
	l.latest[l.seen%mostLeavers] = leaver{now, age, how}
	if l.seen++; how == DuringBaseline {
		return
	}
	slack := time.Duration(sameShare*float64(age)) + sameSlack
	from, to := age-slack, age+slack
	var alike, others int
	// A timeout that no hold meets is no concern. One that has been found is kept up by the baselines that meet it.
	met := slices.ContainsFunc(l.found, func(t timeout) bool { return from <= t.age && t.age <= to })
	first, counted := now, mono.Time(math.MinInt64)
	for n := max(l.seen-mostLeavers, 0); n < l.seen; n++ {
		o := &l.latest[n%mostLeavers]
		switch first = min(first, o.at); {
		case o.age > to:
		case o.age < from || o.how == DuringBaseline:
			others++
		case o.at > counted.Add(sameSlack): // Calls that are cancelled together are one caller's.
			alike, counted, met = alike+1, o.at, met || o.how == DuringHold
		}
	}
	if !met {
		return
	}
	gap := now.Sub(first) / time.Duration(others+1)
	if l.seen <= fewLeavers {
		gap = max(gap, firstGap/time.Duration(others+1))
	}
	chance := atLeast(alike, alike+others, float64(to-max(from, unseen))/float64(to-unseen))
	l.find(now, timeout{age, now.Add(time.Duration(min(falseShare*float64(gap)*(math.Pow(chance, -doubt)-1), float64(longestFinding))))})
}

func (l *leavers) find(now mono.Time, t timeout) {
	covers := func(a, b timeout) bool { return a.age <= b.age && a.until >= b.until }
	if slices.ContainsFunc(l.found, func(o timeout) bool { return covers(o, t) }) {
		return
	}
	l.found = slices.DeleteFunc(l.found, func(o timeout) bool { return o.until <= now || covers(t, o) })
	later := slices.IndexFunc(l.found, func(o timeout) bool { return o.age > t.age })
	if later < 0 {
		later = len(l.found)
	}
	l.found = slices.Insert(l.found, later, t)
}

// atLeast is the chance that k or more of n trials succeed, if each does with chance p.
func atLeast(k, n int, p float64) (chance float64) {
	term := math.Pow(p, float64(n))
	for i := n; i >= k; i-- {
		chance += term
		term *= float64(i) / float64(n-i+1) * (1 - p) / p
	}
	return min(chance, 1)
}
