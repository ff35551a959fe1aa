package node

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/internal/client/script"
)

// witness is what passes between the lab and the SDK about one request, in its context.
type witness struct {
	// barred says that the request is in an interleaved run's off second.
	barred bool
	// cutoff counts from the request's start. A strategy that does not say has the deadline.
	cutoff time.Duration
}

type witnessKey struct{}

// witnessOf is a blank for a request that the generator did not send.
func witnessOf(ctx context.Context) *witness {
	if w, ok := ctx.Value(witnessKey{}).(*witness); ok {
		return w
	}
	return new(witness)
}

var witnessed = script.Script{
	Barred:  func(ctx context.Context) bool { return witnessOf(ctx).barred },
	Decided: func(ctx context.Context, cutoff time.Duration) { witnessOf(ctx).cutoff = cutoff },
}
