package ebbgrpc

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// Store returns one connection, for baseline and plans alike, to a gRPC service that the configuration
// lists as a pool of the kind store. Each unary call is one ebb.Read. Those of plans go through forPlans, a second
// connection to the same servers, so they take none of baseline's streams or flow control. Do not put Client on that one.
//
// Any error but NotFound fails the plan. A plan cannot open streams.
func Store(name string, baseline, forPlans grpc.ClientConnInterface) grpc.ClientConnInterface {
	return storeConn{name, baseline, forPlans}
}

type storeConn struct {
	name               string
	baseline, forPlans grpc.ClientConnInterface
}

func (c storeConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) error {
	conn, isExtra, withPeer := c.baseline, gate.IsExtra(ctx), opts
	var server peer.Peer
	if isExtra {
		conn, withPeer = c.forPlans, append(slices.Clip(opts), grpc.Peer(&server))
	}
	var notFound error
	unsent := false
	err := client.Read(ctx, c.name, func() error {
		err := conn.Invoke(ctx, method, in, out, withPeer...)
		unsent = status.Code(err) == codes.Unavailable && server.Addr == nil
		if status.Code(err) == codes.NotFound {
			notFound, err = err, nil
		}
		return err
	})
	if isExtra && unsent { // Baseline may be waiting for detached work, and its own connection may be sound.
		return extra.Trespass(ctx, err, func() error { return c.baseline.Invoke(ctx, method, in, out, opts...) })
	}
	return cmp.Or(err, notFound)
}

func (c storeConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	if !gate.IsExtra(ctx) {
		return c.baseline.NewStream(ctx, desc, method, opts...)
	}
	err = extra.Trespass(ctx, lanewire.ErrNoStreams, func() (err error) {
		stream, err = c.baseline.NewStream(ctx, desc, method, opts...)
		return err
	})
	return stream, err
}
