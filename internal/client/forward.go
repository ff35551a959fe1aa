package client

import (
	"context"
	"fmt"
	"time"
	"unicode/utf8"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
)

// Hop is ebb.Hop, which documents the fields.
type Hop struct {
	Pool, Shard string
	Cost        time.Duration
}

// Forward returns a connection on which each call is an attempt of its own. The client may be nil.
func (c *Client) Forward(hop Hop) grpc.ClientConnInterface {
	if c == nil {
		return stageConn{}
	}
	c.route.want()
	return forwardConn{client: c, hop: hop}
}

type forwardConn struct {
	stageConn
	client *Client
	hop    Hop
}

func (f forwardConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) error {
	mark, ok := extra.From(ctx)
	if !ok {
		return errOutsidePlan
	}
	if !utf8.ValidString(f.hop.Pool) || !utf8.ValidString(f.hop.Shard) { // It could not be encoded, which would cost the whole connection.
		return fmt.Errorf("ebb: a Hop's Pool and Shard must be UTF-8, not %.40q and %.40q", f.hop.Pool, f.hop.Shard)
	}
	stage := choose.Stage{Name: f.hop.Pool, Pool: f.hop.Pool, Sharded: f.hop.Shard != "", Cost: f.hop.Cost}
	a := f.client.newAttempt(ctx, place.Order{
		Plan: &choose.Plan{Name: mark.Plan, Stages: []choose.Stage{stage}}, Size: 1, Shard: f.hop.Shard,
		Value: mark.Priority * f.hop.Cost.Seconds() * 1e3, Cutoff: mark.FinishBy, Begun: true,
	}, false, nil)
	defer a.end() //nolint:errcheck // The call has returned the error.
	return stageConn{&scope{attempt: a, share: 1}, stage.Name}.Invoke(ctx, method, in, out, opts...)
}
