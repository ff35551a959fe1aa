package client

import (
	"context"
	"time"
)

// leastReturnTrip covers a round trip between zones, for a caller in a great hurry.
const leastReturnTrip = 10 * time.Millisecond

// deadline is how long after the request's start a plan's result is of use, or 0 for no limit.
//
// The context's deadline is when a caller gives up, at a distance that nothing here shows.
// The reply needs a whole round trip, since a gRPC timeout starts again on arrival. So half
// of the time is left for it: a caller further away than that has little room for baseline.
func deadline(ctx context.Context, stated, elapsed time.Duration) time.Duration {
	at, ok := ctx.Deadline()
	if !ok {
		return stated
	}
	allowed := elapsed + time.Until(at)
	left := max(1, allowed-max(allowed/2, leastReturnTrip))
	if stated == 0 {
		return left
	}
	return min(stated, left)
}
