package client

import (
	"context"
	"fmt"
	"unicode/utf8"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// Forward returns a connection on which each call is an attempt of its own. The client may be nil.
func (c *Client) Forward(hop place.Hop) grpc.ClientConnInterface {
	if c != nil {
		c.route.want()
	}
	return forwardConn{client: c, hop: hop}
}

type forwardConn struct {
	stageConn // for NewStream
	client    *Client
	hop       place.Hop
}

func (f forwardConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) error {
	mark, ok := extra.From(ctx)
	if !ok {
		return errOutsidePlan
	}
	return extra.Track(ctx, func() error {
		if !utf8.ValidString(f.hop.Pool) || !utf8.ValidString(f.hop.Shard) { // It could not be encoded, which would cost the whole connection.
			return fmt.Errorf("ebb: a Hop's Pool and Shard must be UTF-8, not %.40q and %.40q", f.hop.Pool, f.hop.Shard)
		}
		order, why := f.order(mark)
		if why != choose.Chosen {
			return f.missed(codes.Unavailable, why)
		}
		a := f.client.newAttempt(ctx, order, false, nil)
		s := &scope{attempt: a, share: 1}
		err := s.call(ctx, func() error {
			return s.invoke(ctx, lanewire.Request{Authority: order.Plan.Stages[0].Name, Method: method, In: in, Out: out, Options: opts})
		})
		// An attempt that the dispatcher or its cutoff ends has only its context's error, which tells nobody why.
		if ending, _ := a.end(); ending != choose.Failed && ctx.Err() == nil {
			switch status.Code(err) {
			case codes.Canceled:
				return extra.NoRoomFor(f.missed(codes.Unavailable, ending))
			case codes.DeadlineExceeded:
				return extra.NoRoomFor(f.missed(codes.DeadlineExceeded, ending))
			default:
			}
		}
		if err != nil && s.blameless.Load() {
			return extra.NoRoomFor(err)
		}
		return err
	})
}

// order returns the order for a call, or why the client may not make one. Only its lease knows what the call draws from caps.
func (f forwardConn) order(mark extra.Mark) (place.Order, choose.Reason) {
	c := f.client
	switch {
	case c == nil || c.Off():
		return place.Order{}, choose.Off
	case c.script.Stub != nil:
		return f.hop.Order(mark, nil), choose.Chosen
	case c.route.current.Load() == nil:
		return place.Order{}, choose.NoDispatcher
	}
	plan, expires, why := c.chooser.Leased(mono.Now(), mark.Plan)
	if plan == nil {
		return place.Order{}, why
	}
	mark.FinishBy = min(mark.FinishBy, expires)
	return f.hop.Order(mark, plan.Stages), choose.Chosen
}

func (f forwardConn) missed(code codes.Code, why choose.Reason) error {
	var hint string
	if why == choose.NoPlan {
		hint = ": its plan is new or off, or belongs to another service than this client's"
	}
	return status.Errorf(code, "ebb: the call forwarded to pool %q ended as %s%s", f.hop.Pool, why, hint)
}
