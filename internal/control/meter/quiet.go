package meter

import (
	"cmp"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxPeriods is more than the leader ever awaits at once.
const maxPeriods = 8

// quietTallies holds one endpoint's baseline times in and beside each quiet period.
type quietTallies struct{ table[int64, Spans] }

// Spans is baseline's times in each span of one quiet period, by choose.QuietPeriod.Span.
type Spans [choose.Spans]Sketch

// MergeProto adds a report's times.
func (s *Spans) MergeProto(r *pb.QuietReport) {
	for i, times := range r.Spans[:min(len(r.Spans), len(s))] {
		s[i].MergeProto(times)
	}
}

func (t *quietTallies) add(s choose.QuietPeriod, took time.Duration) {
	if s.StartMs != 0 {
		findOrAdd(&t.table, s.StartMs, maxPeriods)[s.Span].Add(took)
	}
}

func (t *quietTallies) merge(reports []*pb.QuietReport) {
	for _, r := range reports {
		findOrAdd(&t.table, r.StartMs, maxPeriods).MergeProto(r)
	}
}

func (t *quietTallies) report() []*pb.QuietReport {
	return list(&t.table, func(startMs int64, s *Spans) *pb.QuietReport {
		r := &pb.QuietReport{StartMs: startMs}
		for i := range s {
			r.Spans = append(r.Spans, cmp.Or(s[i].Proto(), &pb.Sketch{}))
		}
		return r
	})
}
