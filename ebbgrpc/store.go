package ebbgrpc

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/gate"
	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
)

// Store returns baseline's connection to a gRPC service that the configuration lists as a pool of the kind store.
// Plans use its ForPlans, which calls through a second connection to the same data. Do not put Client on that one.
// A plan's call on baseline's connection is made as any other, but fails the plan, which then rests.
//
//	store := ebbgrpc.Store("features", conn, secondConn)
//	features, planFeatures := pb.NewFeaturesClient(store), pb.NewFeaturesClient(store.ForPlans())
func Store(name string, baseline, forPlans grpc.ClientConnInterface) *StoreConn {
	return &StoreConn{client.NewStore(name, "the ForPlans connection of ebbgrpc.Store"), baseline, forPlans}
}

// StoreConn is baseline's way to a store.
type StoreConn struct {
	store              *client.Store
	baseline, forPlans grpc.ClientConnInterface
}

// Invoke implements grpc.ClientConnInterface.
func (c *StoreConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) (answer error) {
	_ = c.store.OnBaselines(ctx, func(ctx context.Context) error {
		answer = c.baseline.Invoke(ctx, method, in, out, opts...)
		return failureOf(answer)
	})
	return answer
}

// NewStream implements grpc.ClientConnInterface.
func (c *StoreConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, opts ...grpc.CallOption) (grpc.ClientStream, error) {
	if !gate.IsExtra(ctx) {
		return c.baseline.NewStream(ctx, desc, method, opts...)
	}
	ctx, giveBack := c.store.Borrow(ctx)
	stream, err := c.baseline.NewStream(ctx, desc, method, append(slices.Clip(opts), grpc.OnFinish(func(error) { giveBack() }))...)
	if err != nil {
		giveBack()
	}
	return stream, err
}

// ForPlans returns the connection that plans use. Each unary call waits for its plan's turn,
// and any error but NotFound fails the plan. A plan cannot open streams, and a call without a plan's context is refused.
func (c *StoreConn) ForPlans() grpc.ClientConnInterface { return plansConn{c.store, c.forPlans} }

type plansConn struct {
	store *client.Store
	conn  grpc.ClientConnInterface
}

func (c plansConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) (answer error) {
	failure := c.store.OnPlans(ctx, func() error {
		answer = c.conn.Invoke(ctx, method, in, out, opts...)
		return failureOf(answer)
	})
	return cmp.Or(failure, answer)
}

func (c plansConn) NewStream(ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	if gate.IsExtra(ctx) {
		return nil, extra.Refuse(ctx, lanewire.ErrNoStreams)
	}
	return nil, c.store.RefuseStray()
}

func failureOf(answer error) error {
	if status.Code(answer) == codes.NotFound {
		return nil
	}
	return answer
}
