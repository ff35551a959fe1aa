package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// part is calls that leave in one message and are answered in one. Each runs inside the interceptors
// of the one before, so that the last sends them all.
type part struct {
	scope  *scope
	calls  []call
	states []callState
	steps  []*pb.Step
	answer *pb.ToClient
}

type callState struct {
	ran  bool
	sent atomic.Bool
	// err is what the interceptors returned, and failure what they were given, which they cannot hide.
	err, failure error
}

func (p *part) run(ctx context.Context, i int) {
	c, state := p.calls[i], &p.states[i]
	request := lanewire.Request{Authority: c.stage, Method: c.method, In: c.in, Out: c.out, Options: c.opts}
	state.ran = true
	state.err = p.scope.attempt.client.caller.Invoke(ctx, request, func(inner context.Context, call *pb.LaneCall, _ bool) (*pb.LaneReply, error) {
		if state.sent.Swap(true) {
			return nil, status.Errorf(codes.FailedPrecondition, "ebb: extra work is never retried, and an interceptor repeated %s", c.method)
		}
		reply, err := p.exchange(ctx, inner, i, call)
		state.failure = cmp.Or(err, lanewire.ErrorOf(reply))
		return reply, err
	})
}

// exchange adds a call, which its interceptors gave the inner context, and returns its reply.
func (p *part) exchange(ctx, inner context.Context, i int, call *pb.LaneCall) (*pb.LaneReply, error) {
	err := p.add(i, call)
	switch {
	case err != nil:
	case i+1 < len(p.calls):
		p.run(ctx, i+1)
		err = p.states[i+1].err
	default:
		err = p.send(inner)
	}
	if i >= len(p.answer.GetReplies()) || i >= len(p.answer.GetGates()) {
		return nil, cmp.Or(err, fmt.Errorf("ebb: there was no answer to %s", call.Method))
	}
	reply := new(pb.LaneReply)
	return reply, proto.Unmarshal(p.answer.Replies[i], reply)
}

func (p *part) add(i int, call *pb.LaneCall) error {
	c, plan := p.calls[i], p.scope.attempt.place.Plan
	stage := slices.IndexFunc(plan.Stages, func(s choose.Stage) bool { return spelling.Same(s.Name, c.stage) })
	if stage < 0 {
		return fmt.Errorf("ebb: plan %q has no stage %q in the configuration", plan.Name, c.stage)
	}
	if err := p.scope.attempt.ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	encoded, err := proto.Marshal(call)
	if err != nil {
		return err
	}
	p.steps[i] = &pb.Step{Stage: uint32(stage), Carries: c.carries, Call: encoded}
	size := 0
	for _, step := range p.steps[:i+1] {
		size += len(step.Call)
	}
	if size > lanewire.MaxEncoded {
		return status.Errorf(codes.ResourceExhausted, "ebb: the request to %s is %d bytes, and the limit is %d", c.method, size, lanewire.MaxFrame)
	}
	return nil
}

func (p *part) send(ctx context.Context) error {
	a := p.scope.attempt
	select {
	case p.answer = <-a.call(p.scope.share, p.steps):
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	case <-a.ctx.Done():
		return status.FromContextError(a.ctx.Err()).Err()
	}
}

// result returns the first call's error, and leaves the scope knowing which gate answered that call.
func (p *part) result() error {
	for i, c := range p.calls {
		state := &p.states[i]
		if gates := p.answer.GetGates(); i < len(gates) {
			p.scope.last.Store(gates[i])
		}
		if !state.ran {
			return fmt.Errorf("ebb: an interceptor answered a step of a chain by itself, so %s was not called", c.method)
		}
		err := cmp.Or(state.err, state.failure)
		if err == nil && c.check != nil {
			err = c.check()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
