package governor

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// fleet is a leader over one plan, with a cell that has most of the requests. The rest
// obey only the leader, as do those of older clients, or of cells too thin to see a slowdown.
type fleet struct {
	*cell
	leader *Scope
	// work is the plan's share of its rate in the whole fleet.
	work float64
}

// run returns the share of the time in which the plan had over a fifth of its rate.
func (f *fleet) run(d time.Duration) (busy float64) {
	for range d / cellStep {
		report := func(requests int, share float64) *pb.EndpointReport {
			r, attempts := f.report("home", requests), uint64(share*float64(requests))
			r.Plans = []*pb.PlanCount{{Plan: "deep", Attempts: attempts, Throttled: uint64(requests) - attempts}}
			return r
		}
		all := min(f.leader.Limit("deep")*cellStep.Seconds()/200, 1)
		own := min(f.scope.Limit("deep")*cellStep.Seconds()/140, all)
		inCell, merger := report(140, own), meter.NewMerger(0)
		if slices.Contains(f.scope.Troubled(), "home") {
			inCell.Troubled = inCell.Baseline
		}
		merger.AddClient(&pb.ClientReport{Requests: 140, Endpoints: []*pb.EndpointReport{inCell}})
		merger.AddClient(&pb.ClientReport{Requests: 60, Endpoints: []*pb.EndpointReport{report(60, all)}})
		f.scope.Advance(Step{Elapsed: cellStep, Covered: cellStep, Endpoints: []*pb.EndpointReport{inCell}})
		f.leader.Advance(Step{Elapsed: cellStep, Covered: cellStep, Endpoints: merger.Drain().GetClients().GetEndpoints()})
		f.work = 0.7*own + 0.3*all
		busy += either(f.work > 0.2, float64(cellStep)/float64(d), 0)
	}
	return busy
}

func TestTheLeaderCutsASlowdownThatNoCellCanEndAlone(t *testing.T) {
	t.Parallel()
	for _, slower := range []float64{1.45, 1.9} {
		for _, harmless := range []bool{false, true} {
			t.Run(fmt.Sprint(slower, harmless), func(t *testing.T) {
				t.Parallel()
				f := &fleet{cell: newCell(t, 1), leader: NewScope(1500 * ms)}
				f.run(25 * second)
				f.slower = func(string) float64 { return either(harmless || f.work > 0.2, slower, 1) }
				f.run(30 * second)
				f.within("the share of the time that the plan runs freely", f.run(time.Minute), either(harmless, 0.9, 0), either(harmless, 1, 0.2))
			})
		}
	}
}
