package policy

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// gateTest compares baseline's latency at a pool's gates with its latency while
// they are quiet. The reference is live, so it cannot drift to a bad value.
type gateTest struct {
	open    harmSample
	openFor time.Duration
	batches []harmSample // oldest first
	// It may take until doubtEnds to see that harm is still there.
	doubtEnds mono.Time
}

type harmSample struct{ quiet, active meter.Sketch }

// judge takes a step's reports. Evidence of harm is spent, so that it cannot cause two cuts.
func (h *gateTest) judge(now mono.Time, elapsed time.Duration, r *pb.GateReport) verdict {
	h.open.quiet.MergeProto(r.GetQuiet())
	h.open.active.MergeProto(r.GetActive())
	if h.openFor += elapsed; h.openFor >= harmBatch {
		h.batches = keepLast(append(h.batches, h.open), harmLong)
		h.open, h.openFor = harmSample{}, 0
		if n := len(h.batches); n >= harmShort && (shows(h.batches[n-harmShort:]) || n > harmShort && shows(h.batches)) {
			h.batches, h.doubtEnds = nil, now.Add(harmLong*harmBatch)
			return harmful
		}
	}
	if now < h.doubtEnds {
		return doubtful
	}
	return harmless
}

func pooled(batches []harmSample) (all harmSample) {
	for i := range batches {
		all.quiet.Merge(&batches[i].quiet)
		all.active.Merge(&batches[i].active)
	}
	return all
}

// shows asks, at p90 and at p99, whether quiet calls clearly pass a somewhat
// shorter time less often than active calls pass the full one. Each batch is
// compared within itself, so a change of load is no evidence. The variance is
// that between batches, since calls within one are not independent.
func shows(batches []harmSample) bool {
	all := pooled(batches)
	for _, q := range []float64{0.9, 0.99} {
		long := all.active.Quantile(q)
		short := time.Duration(float64(long)/harmRatio) - harmFloor
		var expected, deficit, squares float64
		for i := range batches {
			b := &batches[i]
			e := b.quiet.Count() * ratio(b.active.Over(long), b.active.Count())
			d := e - b.quiet.Over(short)
			expected, deficit, squares = expected+e, deficit+d, squares+d*d
		}
		n := float64(len(batches))
		variance := max((squares-deficit*deficit/n)*n/(n-1), harmClumping*expected)
		if deficit > harmSigmas*math.Sqrt(variance) {
			return true
		}
	}
	return false
}
