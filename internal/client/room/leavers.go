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
	// A timeout that chance would show once in n leavers stands for falseShare of the requests between leavers, times n to the power doubt.
	// So callers that leave at random shorten holds for a few times that share of the requests.
	falseShare, doubt = 0.002, 0.8
	// There are taken to be longestRun requests between leavers at most, and that many until fewLeavers have been seen.
	fewLeavers, longestRun = 8, 2500
	// However sure it is, a timeout that costs evenShare of the callers shortens half of the holds, and one that costs a tenth of that, a hundredth.
	// Its share is that of the latest fewLosses. It may always stand for leastFinding requests, and never for over longestFinding.
	evenShare, fewLosses         = 0.001, 4
	leastFinding, longestFinding = 32, time.Hour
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
	// requests counts the endpoint's, and is the clock by which findings last.
	requests int64
	found    []timeout
}

type leaver struct {
	at  mono.Time
	age time.Duration
	how Departure
	// It left at the request numbered from, and so shortened holds until the one numbered to.
	from, to int64
}

type timeout struct {
	age   time.Duration
	to    int64
	until mono.Time
}

// enter counts a request, and returns the shortest timeout that stands, or 0.
func (l *leavers) enter(now mono.Time) time.Duration {
	l.requests++
	l.found = slices.DeleteFunc(l.found, func(t timeout) bool { return l.requests > t.to || now >= t.until })
	if len(l.found) == 0 {
		return 0
	}
	return l.found[0].age
}

// note takes a caller that left at the given age of its request. None can be seen to leave before unseen.
// Only one that a hold has lost shortens holds. The others are evidence.
func (l *leavers) note(now mono.Time, age, unseen time.Duration, how Departure) {
	this := &l.latest[l.seen%mostLeavers]
	*this = leaver{now, age, how, l.requests, l.requests}
	if l.seen++; how != DuringHold {
		return
	}
	slack := time.Duration(sameShare*float64(age)) + sameSlack
	from, to := age-slack, age+slack
	var alike, others int
	var lost []*leaver
	first, counted := l.requests, mono.Time(math.MinInt64)
	for n := max(l.seen-mostLeavers, 0); n < l.seen; n++ {
		o := &l.latest[n%mostLeavers]
		switch first = min(first, o.from); {
		case o.age > to:
		case o.age < from || o.how == DuringBaseline:
			others++
		case o.at > counted.Add(sameSlack): // Calls that are cancelled together are one caller's.
			if alike, counted = alike+1, o.at; o.how == DuringHold {
				lost = append(lost, o)
			}
		}
	}
	run := l.requests - first
	if l.seen <= fewLeavers {
		run = max(run, longestRun)
	}
	chance := atLeast(alike, alike+others, float64(to-max(from, unseen))/float64(to-unseen))
	sure := falseShare * min(float64(run)/float64(others+1), longestRun) * (math.Pow(chance, -doubt) - 1)
	this.to += int64(min(sure, worth(shareOf(lost))))
	l.find(now, age, this.to)
}

// shareOf is the share of the requests that the latest losses were, among those whose holds they had not shortened.
func shareOf(lost []*leaver) float64 {
	if lost = lost[max(len(lost)-1-fewLosses, 0):]; len(lost) < 2 {
		return 0
	}
	exposed, since := int64(len(lost)), lost[0].to
	for _, o := range lost[1:] {
		exposed, since = exposed+max(o.from-since, 0), max(since, o.to)
	}
	return float64(len(lost)-1) / float64(exposed)
}

// worth is for how many requests a timeout may stand that costs so great a share of the callers.
func worth(share float64) float64 { return leastFinding + share/(evenShare*evenShare) }

// find makes a timeout stand up to the request numbered to. Each that is kept is shorter than the next, and ends sooner.
func (l *leavers) find(now mono.Time, age time.Duration, to int64) {
	t := timeout{age, to, now.Add(longestFinding)}
	covers := func(a, b timeout) bool { return a.age <= b.age && a.to >= b.to }
	if slices.ContainsFunc(l.found, func(o timeout) bool { return covers(o, t) }) {
		return
	}
	l.found = slices.DeleteFunc(l.found, func(o timeout) bool { return covers(t, o) })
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
