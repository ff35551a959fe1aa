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
	// open and perSize gather the next batch.
	open, perSize meter.Sketch
	attempts      float64
	openedAt      mono.Time
	batches       []tailBatch // oldest first
	// cutoff is 0 until it is known. told is the one that clients last got.
	cutoff, told time.Duration

	// watched says that there are enough requests to show a fall. latest gathers the next glance at them.
	watched   bool
	latest    meter.Sketch
	glancedAt mono.Time
	// fallen is the cutoff until fallEnds.
	fallen   time.Duration
	fallEnds mono.Time
}

type tailBatch struct {
	times    meter.Sketch
	p99      time.Duration
	speeds   speeds
	closedAt mono.Time
}

// learn takes a step's reports.
func (all tails) learn(now mono.Time, reports []*pb.EndpointReport) {
	maps.DeleteFunc(all, func(_ string, t *tail) bool { return now.Sub(t.openedAt) > tailLasts })
	for _, r := range reports {
		if all[r.Name] == nil && len(r.Plans) > 0 && len(all) < meter.MaxEndpoints {
			all[r.Name] = &tail{openedAt: now}
		}
		if t := all[r.Name]; t != nil {
			t.learn(now, r)
		}
	}
}

// tell returns the cutoffs that are known, for clients.
func (all tails) tell(now mono.Time) (cutoffs []*pb.CellCutoff) {
	for _, name := range slices.Sorted(maps.Keys(all)) {
		if t := all[name]; t.cutoff > 0 {
			t.told = t.shortest(now)
			cutoffs = append(cutoffs, &pb.CellCutoff{Endpoint: name, SafeCutoffUs: t.told.Microseconds(), Watched: t.watched})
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

func (t *tail) learn(now mono.Time, r *pb.EndpointReport) {
	t.perSize.MergeProto(r.PerSize)
	for _, p := range r.Plans {
		t.attempts += float64(p.Attempts)
	}
	if t.open.MergeProto(r.Baseline); t.open.Count() < batchCount || now.Sub(t.openedAt) < batchSpan {
		return
	}
	t.batches = append(t.batches[max(len(t.batches)+1-tailBatches, 0):], tailBatch{t.open, t.open.Quantile(0.99), speedsOf(&t.perSize), now})
	t.watched = t.perSize.Count() >= leastWatched*now.Sub(t.openedAt).Seconds() && t.attempts >= leastAttempted*t.open.Count()
	t.open, t.perSize, t.attempts, t.openedAt = meter.Sketch{}, meter.Sketch{}, 0, now
	var window meter.Sketch
	for i := range t.batches {
		window.Merge(&t.batches[i].times)
	}
	if window.Count() >= tailBatches*batchCount {
		t.cutoff = max(scale(window.Quantile(0.99), tailShare)-timerSlack, time.Microsecond)
	}
}
