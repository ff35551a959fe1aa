package client

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

var (
	errOtherPlan   = errors.New("ebb: the Stage was made with another context than that of the plan which called it")
	errNoPart      = errors.New("ebb: a call inside FanOut needs its part's context, which names its shard")
	errNoStubStage = errors.New("ebbtest: the plan called a stage, and the client was given no connection")
)

// Stage returns a connection for a stage of the plan whose context this is.
func Stage(ctx context.Context, name string) grpc.ClientConnInterface {
	return stageConn{scopeOf(ctx), name}
}

type stageConn struct {
	scope *scope // or nil
	name  string
}

func (c stageConn) NewStream(ctx context.Context, _ *grpc.StreamDesc, _ string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return nil, c.refuse(ctx, lanewire.ErrNoStreams)
}

func (c stageConn) Invoke(ctx context.Context, method string, in, out any, opts ...grpc.CallOption) error {
	switch caller := scopeOf(ctx); {
	case caller != nil && (c.scope == nil || c.scope.attempt != caller.attempt):
		return c.refuse(ctx, errOtherPlan)
	case c.scope == nil:
		return c.refuse(ctx, errOutsidePlan)
	case caller != nil: // A call has the shard and the share of the part that makes it, whichever part made the connection.
		c.scope = caller
	case c.scope.onShard:
		return c.refuse(ctx, errNoPart)
	}
	return c.scope.call(ctx, func() error {
		return c.scope.invoke(ctx, lanewire.Request{Authority: c.name, Method: method, In: in, Out: out, Options: opts})
	})
}

// refuse fails the plan that the connection was made for, and the work that called it.
func (c stageConn) refuse(ctx context.Context, err error) error {
	if c.scope != nil {
		_ = c.scope.Track(ctx, func() error { return err })
	}
	return extra.Refuse(ctx, err)
}

// invoke makes one call, as a part of its own, to the stage that is the request's Authority.
func (s *scope) invoke(ctx context.Context, r lanewire.Request) error {
	if err := s.attempt.over(); err != nil { // Nothing is encoded for a plan that has ended.
		return err
	}
	if stub := s.attempt.client.script.Stub; stub != nil {
		if stub.Conn == nil {
			return errNoStubStage
		}
		return stub.Conn.Invoke(ctx, r.Method, r.In, r.Out, r.Options...)
	}
	return s.attempt.client.caller.InvokeOnce(ctx, r, func(ctx context.Context, call *pb.LaneCall, _ bool) (*pb.LaneReply, error) {
		p := part{scope: s}
		if err := p.add(r.Authority, call, nil); err != nil {
			return nil, err
		}
		if err := p.send(ctx); err != nil {
			return nil, err
		}
		return p.reply(0)
	})
}
