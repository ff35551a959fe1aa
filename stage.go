package ebb

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/lanewire"
	"github.com/lanternfeed/ebb/internal/spelling"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Stage returns, inside a plan, a connection for one of the plan's stages, to use
// with a generated gRPC client. A plan configured with "uses" has one stage for
// each pool, of the same name. Ebb picks the server for each call. Calls are
// unary, call options are ignored, and a call that fails fails the plan.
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

func (c stageConn) Invoke(ctx context.Context, method string, in, out any, _ ...grpc.CallOption) error {
	if c.scope == nil {
		return errOutsidePlan
	}
	return c.scope.track(ctx, func() error {
		return c.scope.invoke(ctx, []call{{stage: c.name, method: method, in: in, out: out}})
	})
}

// call is a call to a stage, alone or as a step of a chain.
type call struct {
	stage, method string
	in, out       any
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
	steps, err := encode(ctx, a.place.Plan, calls)
	if err != nil {
		return err
	}
	select {
	case answer := <-a.call(s.share, steps):
		return s.decode(answer, calls)
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	case <-a.ctx.Done():
		return status.FromContextError(a.ctx.Err()).Err()
	}
}

func encode(ctx context.Context, plan *choose.Plan, calls []call) ([]*pb.Step, error) {
	steps, size := make([]*pb.Step, len(calls)), 0
	for i, c := range calls {
		stage := slices.IndexFunc(plan.Stages, func(s choose.Stage) bool { return spelling.Same(s.Name, c.stage) })
		if stage < 0 {
			return nil, fmt.Errorf("ebb: plan %q has no stage %q in the configuration", plan.Name, c.stage)
		}
		request, err := lanewire.NewCall(ctx, c.method, c.in)
		if err != nil {
			return nil, err
		}
		steps[i] = &pb.Step{Stage: uint32(stage), Carries: c.carries}
		if steps[i].Call, err = proto.Marshal(request); err != nil {
			return nil, err
		}
		lanewire.Recycle(request)
		if size += len(steps[i].Call); size > lanewire.MaxEncoded {
			return nil, fmt.Errorf("ebb: the request to %s is %d bytes, and the limit is %d", c.method, size, lanewire.MaxFrame)
		}
	}
	return steps, nil
}

func (s *scope) decode(answer *pb.ToClient, calls []call) error {
	for i, c := range calls {
		if i >= len(answer.Replies) || i >= len(answer.Gates) {
			return fmt.Errorf("ebb: the dispatcher gave no answer to %s", c.method)
		}
		s.last.Store(answer.Gates[i])
		var reply pb.LaneReply
		err := proto.Unmarshal(answer.Replies[i], &reply)
		if err == nil {
			err = lanewire.ReadReply(&reply, c.out)
		}
		if err == nil && c.check != nil {
			err = c.check()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
