package client

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

// deadline is how long after the request's start a plan's result is of use, or 0 for no limit.
// The context's deadline is when a caller gives up.
func deadline(ctx context.Context, stated, elapsed time.Duration) time.Duration {
	if at, ok := ctx.Deadline(); ok {
		return choose.Within(stated, elapsed+time.Until(at))
	}
	return stated
}
