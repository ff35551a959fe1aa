package client

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// part is calls that leave in one message and are answered in one.
type part struct {
	scope  *scope
	steps  []*pb.Step
	size   int
	answer *pb.ToClient
}

func (s *scope) stageNamed(name string) (stage int, err error) {
	plan := s.attempt.place.Plan
	if stage = slices.IndexFunc(plan.Stages, func(st choose.Stage) bool { return spelling.Same(st.Name, name) }); stage < 0 {
		return 0, fmt.Errorf("ebb: plan %q has no stage %q in the configuration", plan.Name, name)
	}
	return stage, nil
}

func (p *part) add(stageName string, call *pb.LaneCall, carries []*pb.Carry) error {
	plan := p.scope.attempt.place.Plan
	stage, err := p.scope.stageNamed(stageName)
	if err != nil {
		return err
	}
	switch kind := plan.Stages[stage].Kind; {
	case kind == choose.Store || kind == choose.Local:
		return fmt.Errorf("ebb: the stage %q has no gates to call; use ebb.Read for a store, and ebb.Local for a local pool", stageName)
	case kind == choose.AllShards && !p.scope.onShard:
		return fmt.Errorf("ebb: the stage %q fans out, so call it inside ebb.FanOut, with a context that comes from its part's", stageName)
	case kind != choose.AllShards && p.scope.onShard && plan.Stages[stage].Sharded:
		return fmt.Errorf("ebb: the stage %q goes to Request.Shard alone, so it cannot be called inside ebb.FanOut", stageName)
	}
	if err := p.scope.attempt.over(); err != nil {
		return err
	}
	encoded, err := proto.Marshal(call)
	if err != nil {
		return err
	}
	p.steps = append(p.steps, &pb.Step{Stage: uint32(stage), Carries: carries, Call: encoded})
	if p.size += len(encoded); p.size > lanewire.MaxEncoded {
		return lanewire.TooLarge("ebb: the request to "+call.Method+" is", p.size, lanewire.MaxEncoded)
	}
	return nil
}

// send waits for the part's answer.
func (p *part) send(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return status.FromContextError(err).Err()
	}
	a := p.scope.attempt
	select {
	case p.answer = <-a.call(p.scope, p.steps):
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	case <-a.ctx.Done():
		return a.over()
	}
}

// reply returns the reply to a step, and leaves the scope knowing which gate is to blame if it is of no use.
func (p *part) reply(step int) (*pb.LaneReply, error) {
	if step >= len(p.answer.Replies) || step >= len(p.answer.Gates) {
		return nil, fmt.Errorf("ebb: there was no answer to step %d", step+1)
	}
	reply, gate := new(pb.LaneReply), p.answer.Gates[step]
	err := link.Unmarshal(p.answer.Replies[step], reply)
	if reply.Blameless {
		gate = 0
		p.scope.blameless.Store(true)
	}
	if mixed := p.noteVersion(step, reply); mixed != nil {
		gate, err = 0, mixed
	}
	p.scope.last.Store(gate)
	return reply, err
}
