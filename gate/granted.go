package gate

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/wire/lanewire"
	"github.com/lanternfeed/ebb/internal/wire/link"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// takeGranted takes a call that a client has brought itself, as a job of the dispatcher that granted it. The scheduler takes a
// job only once, and not after it has been cancelled. A grant ends with its dispatcher's connection.
func (g *Gate) takeGranted(grant *pb.CallGrant, client *link.Queue) (err error) {
	g.step(func(now mono.Time) {
		if lane := lanewire.LaneOf(grant.Seal); g.lanes[lane] != nil {
			var job *pb.Job
			if job, err = lanewire.Unseal(grant, g.lanes[lane].grantKey); err != nil {
				return
			}
			g.sched.Hear(now, lane, &pb.ToGate{Job: job})
		}
		g.out.Put(client, lanewire.FromGate, &pb.FromGate{Receipt: true}, 0)
	})
	return err
}
