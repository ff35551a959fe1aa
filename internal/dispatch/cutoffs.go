package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A cell's p99 is that of its last tailBatches. Each has at least batchSpan and batchCount of requests.
	tailBatches, batchSpan, batchCount = 4, 2500 * time.Millisecond, 400
	// Its cutoff is tailShare of that, since the next few seconds may be calmer, less the time that a timer fires late.
	tailShare, timerSlack = 0.9, time.Millisecond
	// An endpoint that fills no batch in tailLasts is forgotten.
	tailLasts = 2 * time.Minute
)

// tails follows each endpoint's p99 in the cell. The leader's cutoff comes from the whole
// fleet's, so replies that are held to it would break the promise in a calmer cell or zone.
type tails map[string]*tail

type tail struct {
	open     meter.Sketch
	openedAt mono.Time
	batches  []meter.Sketch // oldest first
	cutoff   time.Duration  // 0 until it is known
}

// learn takes a step's reports, and returns the cutoffs that are known.
func (all tails) learn(now mono.Time, reports []*pb.EndpointReport) (cutoffs []*pb.CellCutoff) {
	maps.DeleteFunc(all, func(_ string, t *tail) bool { return now.Sub(t.openedAt) > tailLasts })
	for _, r := range reports {
		if all[r.Name] == nil && len(r.Plans) > 0 && len(all) < meter.MaxEndpoints {
			all[r.Name] = &tail{openedAt: now}
		}
		if t := all[r.Name]; t != nil {
			t.learn(now, r.Baseline)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if cutoff := all[name].cutoff; cutoff > 0 {
			cutoffs = append(cutoffs, &pb.CellCutoff{Endpoint: name, SafeCutoffUs: cutoff.Microseconds()})
		}
	}
	return cutoffs
}

// restore takes a predecessor's cutoffs, which stand until the cell's are measured again.
func (all tails) restore(now mono.Time, cutoffs []*pb.CellCutoff) {
	for _, c := range cutoffs[:min(len(cutoffs), meter.MaxEndpoints)] {
		all[c.Endpoint] = &tail{openedAt: now, cutoff: time.Duration(c.SafeCutoffUs) * time.Microsecond}
	}
}

func (t *tail) learn(now mono.Time, times *pb.Sketch) {
	if t.open.MergeProto(times); t.open.Count() < batchCount || now.Sub(t.openedAt) < batchSpan {
		return
	}
	t.batches = append(t.batches[max(len(t.batches)+1-tailBatches, 0):], t.open)
	t.open, t.openedAt = meter.Sketch{}, now
	var window meter.Sketch
	for i := range t.batches {
		window.Merge(&t.batches[i])
	}
	if window.Count() >= tailBatches*batchCount {
		t.cutoff = max(scale(window.Quantile(0.99), tailShare)-timerSlack, time.Microsecond)
	}
}
