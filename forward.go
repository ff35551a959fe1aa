package ebb

import (
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/client/place"
)

// Hop is a call that extra work on one server makes to the next tier.
type Hop struct {
	// Pool is the next tier, and Shard its shard if it is sharded.
	Pool, Shard string
	// Cost is about how much CPU the call takes there.
	Cost time.Duration
}

// Forward returns a connection on which a gate's handler can call the next tier,
// still as extra work, with the value and the deadline that it arrived with. Each call
// draws on the caps of the plan's stage on that pool. One that fails, or is in progress when
// the handler returns, fails the handler's job, and so the plan. Calls from anything
// but extra work fail, as do all through a Client that is nil, off or without a lease.
func (c *Client) Forward(hop Hop) grpc.ClientConnInterface {
	return c.inner().Forward(place.Hop(hop))
}
