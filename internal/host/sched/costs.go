package sched

import (
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/cost"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A gate learns no costs. It goes by its dispatcher's, and gives that and the leader the samples to learn from.

// countUnfinished tells what a job that had no result shows of its stage's cost. own and used are as in spent.
// A call that hung counts for only so much, since it says more of its host.
func (s *Scheduler) countUnfinished(j *item, own, used time.Duration, ranOut bool) {
	whole, expected := own, window(j.CostNs)
	if !ranOut {
		whole = cost.Whole(own, expected, float64(j.Spread))
	}
	if whole = min(whole, max(mostOverrun*expected, 2*j.finishBy.Sub(mono.Time(j.Sent)))); whole <= 0 {
		s.count(j, meter.Part{CPU: used})
		return
	}
	s.count(j, meter.Part{CPU: used, Whole: max(whole+used-own, whole)})
	if l := j.lane; len(l.unfinished) < mostUnfinished {
		l.unfinished = append(l.unfinished, &pb.Unfinished{Plan: j.Plan, Stage: j.Stage, Units: j.Units, WholeNs: int64(whole)})
	}
}

func (s *Scheduler) count(j *item, p meter.Part) {
	if p.Units, p.Share = j.Units, 1; j.Share > 0 && j.Share < 1 {
		p.Share = float64(j.Share)
	}
	s.meter.Part(j.Plan, j.Stage, p)
}
