package ebb

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/lanewire"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/spelling"
)

// maxPayload leaves room in a frame for the rest of the call.
const maxPayload = lanewire.MaxFrame - 64<<10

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
	c.scope.last.Store(nil)
	err := c.invoke(ctx, method, in, out)
	if err != nil {
		c.scope.fail()
	}
	return err
}

func (c stageConn) invoke(ctx context.Context, method string, in, out any) error {
	a := c.scope.attempt
	if stub := a.client.script.Stub; stub != nil {
		return a.invokeStub(ctx, stub, method, in, out)
	}
	plan := a.place.Plan
	stage := slices.IndexFunc(plan.Stages, func(s choose.Stage) bool { return spelling.Same(s.Name, c.name) })
	if stage < 0 {
		return fmt.Errorf("ebb: plan %q has no stage %q in the configuration", plan.Name, c.name)
	}
	request, err := lanewire.NewCall(ctx, method, in)
	if err != nil {
		return err
	}
	if len(request.Payload) > maxPayload {
		return fmt.Errorf("ebb: the request to %s is %d bytes, and the limit is %d", method, len(request.Payload), maxPayload)
	}
	k := &call{request: request, done: make(chan struct{})}
	a.step(func(now mono.Time) {
		a.calls = append(a.calls, k)
		a.place.Call(now, stage, c.scope.share)
	})
	select {
	case <-k.done:
		c.scope.last.Store(k.from)
		return lanewire.ReadReply(k.reply, out)
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	case <-a.ctx.Done():
		return status.FromContextError(a.ctx.Err()).Err()
	}
}
