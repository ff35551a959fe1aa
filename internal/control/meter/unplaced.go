package meter

import (
	"math"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// UnknownEndpoint has the failures of a report that names no endpoint at all.
const UnknownEndpoint = "(unknown)"

// placeFailures finds the endpoints of failures that the SDK of version 0.3 reports only in total. A request that failed has
// no time, but is surveyed like any other, so an endpoint's failures are its offers less its times. Where the survey missed
// them, they are spread over the client's own endpoints. The first relay does this, before other services' reports are mixed in.
func (t *clientTally) placeFailures(r *pb.ClientReport) {
	left := min(r.Failed, r.Requests)
	for _, e := range r.Endpoints {
		left -= min(e.Failed, left)
	}
	if left == 0 {
		return
	}
	var timed, untimed table[string, float64]
	for _, o := range r.Offers {
		if soundOffer(o) {
			*entry(&untimed, o.Endpoint, MaxEndpoints) += float64(o.Weight)
		}
	}
	for _, e := range r.Endpoints {
		count, _, _ := LogSums(e.Baseline)
		*entry(&timed, e.Name, MaxEndpoints) += count
		*entry(&untimed, e.Name, MaxEndpoints) -= count
	}
	if !t.spreadFailures(left, &untimed) && !t.spreadFailures(left, &timed) {
		entry(&t.endpoints, UnknownEndpoint, MaxEndpoints).failed += left
	}
}

// spreadFailures divides them between the endpoints that have a positive weight, and reports whether any has.
func (t *clientTally) spreadFailures(left uint64, weights *table[string, float64]) bool {
	var all float64
	for _, w := range weights.values {
		all += max(*w, 0)
	}
	some := all > 0
	for i, w := range weights.values {
		if *w > 0 {
			part := uint64(math.Round(float64(left) * *w / max(all, *w)))
			entry(&t.endpoints, weights.keys[i], MaxEndpoints).failed += part
			left, all = left-part, all-*w
		}
	}
	return some
}
