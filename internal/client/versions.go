package client

import (
	"cmp"

	"google.golang.org/grpc/codes"

	"github.com/lanternfeed/ebb/internal/base/served"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// served is where the versions of the attempt's answers are noted. A forwarded call notes them for the work that made it.
func (a *attempt) served() *served.Log { return cmp.Or(a.place.Served, &a.versions) }

// noteVersion returns an error if the answer to a step cannot be used with the plan's other answers. No gate is to blame for that.
func (p *part) noteVersion(step int, reply *pb.LaneReply) error {
	if codes.Code(reply.Code) != codes.OK {
		return nil
	}
	a := p.scope.attempt
	err := a.served().Note(a.place.Plan.Stages[p.steps[step].Stage].Pool, reply.Version, reply.Versions)
	if err != nil {
		p.scope.blameless.Store(true)
	}
	return err
}
