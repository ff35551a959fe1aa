package room

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const (
	// Those who come while a reply that has made way does its rest get places for their mean number, and so many standard deviations.
	// More would take most holds from a large pool whose threads only wait for their turns.
	restDeviations = 2.5
	// Busy threads take random arrivals more evenly, but leave at least these shares of their variance.
	evenedByOne, evenedByMany = 0.125, 0.5
)

// threads stands in for a request's end where only its thread's next call shows, as in Python and Java.
// A thread's time between two calls is its rest, and then a wait for work. So it may be busy for as long as the shortest of those times.
type threads struct {
	// present and former are the shortest in this era and the one before, or zero.
	present, former time.Duration
	since, arrived  mono.Time
	requests        int

	// These are running means, in seconds: of a thread's time away, of the time in a call, and of the gap between arrivals and its square.
	away, inside, gap, squared float64
	returned, left             int
}

func average(mean *float64, next float64, seen int) {
	*mean += (next - *mean) / float64(min(seen, steadyMean))
}

// enter takes a request whose thread was away for so long.
func (t *threads) enter(now mono.Time, away time.Duration) {
	gap := away // The first has no other to follow.
	if t.returned > 0 {
		gap = now.Sub(t.arrived)
	}
	t.arrived = now
	if t.requests++; t.requests > eraRequests && now.Sub(t.since) > eraSpan {
		t.present, t.former, t.since, t.requests = 0, t.present, now, 0
	}
	if t.present == 0 || away < t.present {
		t.present = away
	}
	t.returned++
	average(&t.away, away.Seconds(), t.returned)
	average(&t.gap, gap.Seconds(), t.returned)
	average(&t.squared, gap.Seconds()*gap.Seconds(), t.returned)
}

func (t *threads) leave(inside time.Duration) {
	t.left++
	average(&t.inside, inside.Seconds(), t.left)
}

func (t *threads) shortest() time.Duration {
	if t.former > 0 {
		return min(t.present, t.former)
	}
	return t.present
}

// irregular is 0 for evenly spaced arrivals, which leave every thread idle for the same time. It is 1 once the variance
// of their gaps is such a share of that of random ones.
func (t *threads) irregular(share float64) float64 {
	if t.gap == 0 {
		return 0
	}
	return min(max((t.squared/(t.gap*t.gap)-1)/share, 0), 1)
}

// rest is for how long after its call a thread must be taken to be busy.
func (t *threads) rest() time.Duration {
	return time.Duration(t.irregular(evenedByOne) * float64(t.shortest()))
}

// room is how many threads may be in calls, given the most baselines that have been.
func (t *threads) room(most int) int {
	if t.gap == 0 {
		return math.MaxInt32
	}
	all, resting := max((t.inside+t.away)/t.gap, float64(most)), t.shortest().Seconds()/t.gap
	return max(int(all-resting-restDeviations*math.Sqrt(resting*t.irregular(evenedByMany))), 1)
}
