package client

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Step is ebb.Step, which documents the fields.
type Step struct {
	Stage, Method string
	In, Out       proto.Message
	Carry         []string
	Check         func() error
}

// chainStep is a Step, and what it needs from the steps before it.
type chainStep struct {
	Step
	carries []*pb.Carry
	// holdsOut is set if In is an earlier step's Out, or has one inside.
	holdsOut bool
}

func (st *chainStep) request() lanewire.Request {
	return lanewire.Request{Authority: st.Stage, Method: st.Method, In: st.In, Out: st.Out}
}

func (st *chainStep) check() error {
	if st.Check == nil {
		return nil
	}
	return st.Check()
}

// waits reports whether the request cannot be encoded before the earlier answers are here.
func (st chainStep) waits() bool {
	return st.holdsOut || slices.ContainsFunc(st.carries, func(c *pb.Carry) bool { return isRequired(st.In, c) })
}

// Chain makes calls one after another, as one part if it can.
func Chain(ctx context.Context, steps []Step) error {
	s := scopeOf(ctx)
	if s == nil {
		return extra.Refuse(ctx, errOutsidePlan)
	}
	return s.call(ctx, func() error {
		chain, err := chainOf(steps)
		if err != nil || len(chain) == 0 {
			return err
		}
		// An interceptor wraps a call from its request to its answer, and may hold something meanwhile.
		if c := s.attempt.client; c.script.Stub != nil || c.caller.Intercepts() || slices.ContainsFunc(chain, chainStep.waits) {
			return s.oneByOne(ctx, chain)
		}
		return s.together(ctx, chain)
	})
}

func chainOf(steps []Step) ([]chainStep, error) {
	if len(steps) > lanewire.MaxSteps {
		return nil, fmt.Errorf("ebb: the chain has %d steps, and the limit is %d", len(steps), lanewire.MaxSteps)
	}
	chain := make([]chainStep, len(steps))
	for i, step := range steps {
		if step.In == nil || step.Out == nil {
			return nil, fmt.Errorf("ebb: step %d of the chain needs an In and an Out", i+1)
		}
		carries, err := carriesOf(steps[:i], step)
		if err != nil {
			return nil, err
		}
		chain[i] = chainStep{step, carries, i > 0 && holdsOut(step.In.ProtoReflect(), steps[:i])}
	}
	return chain, nil
}

// together sends the steps as one part, and ends them in order.
func (s *scope) together(ctx context.Context, chain []chainStep) error {
	p, calls := part{scope: s}, make([]lanewire.Outgoing, 0, len(chain))
	err := s.attempt.over()
	for i := 0; i < len(chain) && err == nil; i++ {
		var call lanewire.Outgoing
		call, err = s.attempt.client.caller.Begin(ctx, chain[i].request())
		if calls = append(calls, call); err == nil {
			err = p.add(chain[i].Stage, call.Encoded, chain[i].carries)
		}
	}
	if err == nil {
		err = p.send(ctx)
	}
	for i := range calls {
		if err != nil {
			_ = calls[i].End(nil, err)
		} else if err = calls[i].End(p.reply(i)); err == nil {
			err = chain[i].check()
		}
	}
	return err
}

// oneByOne makes the steps as ordinary calls. They send what together would, whatever a Check changes.
func (s *scope) oneByOne(ctx context.Context, chain []chainStep) error {
	for i := range chain {
		if st := &chain[i]; i > 0 && !st.holdsOut {
			st.In = proto.Clone(st.In)
		}
	}
	answers := make([][]byte, len(chain))
	for i, st := range chain {
		var err error
		if st.In, err = withCarried(st.In, st.carries, answers); err != nil {
			return err
		}
		if err := s.invoke(ctx, st.request()); err != nil {
			return err
		}
		if carriedFrom(chain, i) {
			if answers[i], err = proto.Marshal(st.Out); err != nil {
				return err
			}
		}
		if err := st.check(); err != nil {
			return err
		}
	}
	return nil
}

func carriedFrom(chain []chainStep, step int) bool {
	return slices.ContainsFunc(chain, func(st chainStep) bool {
		return slices.ContainsFunc(st.carries, func(c *pb.Carry) bool { return int(c.Step) == step })
	})
}
