package choose

import (
	"cmp"
	"math"
	"time"
)

// leastReturnTrip covers a round trip between zones, for a caller in a great hurry.
const leastReturnTrip = 10 * time.Millisecond

// Within brings a deadline, which is 0 for none, forward for a caller that gives up so long after the request's start, at a distance that nothing here shows.
//
// The reply needs a whole round trip, since a gRPC timeout starts again on arrival. So half
// of the time is left for it: a caller further away than that has little room for baseline.
func Within(deadline, timeout time.Duration) time.Duration {
	left := max(1, timeout-max(timeout/2, leastReturnTrip))
	return min(cmp.Or(deadline, left), left)
}

// BeforeRest shortens a cutoff for a call that other work follows, whose slowest is spread longer than its usual.
//
// A slow baseline is seldom followed by a slow rest, so their spreads add as squares. But a held call is always
// slow, and the whole of the rest's spread comes on top. Half of what p99 may rise by is spent on that.
func BeforeRest(cutoff, median, spread time.Duration) time.Duration {
	together := time.Duration(math.Hypot(float64(max(cutoff-median, 0)), float64(spread)))
	return min(cutoff, median+together-spread+(median+together)/(2*cutoffPerAllowance))
}
