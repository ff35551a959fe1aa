package meter

import (
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxPeriods is more than the leader ever awaits at once.
const maxPeriods = 8

// quietTallies holds one endpoint's baseline times in and beside each quiet period.
type quietTallies struct{ table[int64, quietTally] }

type quietTally struct{ quiet, active Sketch }

func (t *quietTallies) add(s choose.QuietPeriod, took time.Duration) {
	switch {
	case s.StartMs == 0:
	case s.Quiet:
		t.at(s.StartMs, maxPeriods).quiet.Add(took)
	default:
		t.at(s.StartMs, maxPeriods).active.Add(took)
	}
}

func (t *quietTallies) merge(reports []*pb.QuietReport) {
	for _, r := range reports {
		into := t.at(r.StartMs, maxPeriods)
		into.quiet.MergeProto(r.Quiet)
		into.active.MergeProto(r.Active)
	}
}

func (t *quietTallies) report() []*pb.QuietReport {
	return list(&t.table, func(startMs int64, s *quietTally) *pb.QuietReport {
		return &pb.QuietReport{StartMs: startMs, Quiet: s.quiet.Proto(), Active: s.active.Proto()}
	})
}
