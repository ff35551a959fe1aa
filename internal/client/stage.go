package client

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Stage returns a connection for a stage of the plan whose context this is.
func Stage(ctx context.Context, name string) grpc.ClientConnInterface {
	return stageConn{scopeOf(ctx), name}
}

type stageConn struct {
	scope *scope
	name  string
}

func (stageConn) NewStream(context.Context, *grpc.StreamDesc, string, ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, lanewire.ErrNoStreams
}

func (c stageConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) error {
	if c.scope == nil {
		return errOutsidePlan
	}
	return c.scope.track(ctx, func() error {
		return c.scope.invoke(ctx, []call{{stage: c.name, method: method, in: in, out: out, opts: opts}})
	})
}

// call is a call to a stage, alone or as a step of a chain.
type call struct {
	stage, method string
	in, out       any
	opts          []grpc.CallOption
	carries       []*pb.Carry
	check         func() error // or nil
}

// invoke sends calls as one part, and waits for their answers.
func (s *scope) invoke(ctx context.Context, calls []call) error {
	a := s.attempt
	if s.last.Store(0); len(calls) == 0 {
		return nil
	}
	if stub := a.client.script.Stub; stub != nil {
		return a.invokeStub(ctx, stub, calls)
	}
	if err := a.ctx.Err(); err != nil { // Nothing is encoded for a plan that has ended.
		return status.FromContextError(err).Err()
	}
	p := &part{scope: s, calls: calls, steps: make([]*pb.Step, len(calls)), states: make([]callState, len(calls))}
	p.run(ctx, 0)
	return p.result()
}
