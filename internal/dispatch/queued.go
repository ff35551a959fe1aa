package dispatch

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A round trip to the client shows a queue if it takes queuedShare of an order's time. Under leastQueued it may be distance or jitter.
const queuedShare, leastQueued = 0.25, 20 * time.Millisecond

// queuedTooLong is by how much an order that arrives now has passed that, or 0.
func queuedTooLong(now mono.Time, o *pb.Order) time.Duration {
	return max(window(int64(now)-o.Sent)-max(scale(window(o.Cutoff-o.Sent), queuedShare), leastQueued), 0)
}
