package ebb

import (
	"time"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/client"
)

// Hop is a call that extra work on one server makes to the next tier.
type Hop struct {
	// Pool is the next tier, and Shard its shard if it is sharded.
	Pool, Shard string
	// Cost is about how much CPU the call takes there.
	Cost time.Duration
}

// Forward returns a connection on which a gate's handler can call the next tier,
// still as extra work, with the value and the deadline that it arrived with.
// Calls from anything but extra work fail, as do all through a nil Client.
func (c *Client) Forward(hop Hop) grpc.ClientConnInterface {
	return c.inner().Forward(client.Hop(hop))
}
