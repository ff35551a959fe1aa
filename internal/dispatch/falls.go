package dispatch

import (
	"cmp"
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// When baseline gets quicker, replies that are held to the old cutoff break the promise until the leader follows, half a second later.
// A client sees so few requests that it must take many chance runs for a fall. The cell's requests together show one as soon, with far fewer mistakes.
// See journal/cutoff-gains.md.
const (
	// A glance is the requests of glanceSpan, and at least glanceCount. A cell with under leastWatched requests a second leaves falls to its clients.
	glanceSpan, glanceCount, leastWatched = 25 * time.Millisecond, 32, 200
	// So does one in which under leastAttempted of them attempt a plan. Its reports are late, and telling its clients would cost them more than the plans do.
	leastAttempted = 0.15
	// The cutoff falls with baseline to fallPower, since queues shrink too, and by mostFall at most. It stays there for fallHolds.
	fallPower, mostFall, fallHolds = 1.5, 0.7, 150 * time.Millisecond
	// It is measured from a batch that is older than leaderFollows. A batch has at least batchSpan and batchCount of requests.
	leaderFollows, batchSpan, batchCount = 1250 * time.Millisecond, 2500 * time.Millisecond, 400
	// A fall is at least fallBand, which is two buckets of a sketch.
	fallBand = 0.94
	// One that takes urgentFall off what clients were last told is sent at once, and a smaller one with the next terms.
	urgentFall = 0.15
)

// fallMarks says when a glance shows a fall: one of its quantiles, now, is under a lower quantile, was, of an earlier batch.
// The first is for hosts that get faster, and the second for queues that empty.
var fallMarks = [...]struct{ now, was float64 }{{0.1, 0.03}, {0.5, 0.15}}

// speeds sums up a batch's times for their size, at each of fallMarks.
type speeds [len(fallMarks)]struct{ now, was time.Duration }

func speedsOf(perSize *meter.Sketch) (s speeds) {
	for i, mark := range fallMarks {
		s[i].now, s[i].was = perSize.Quantile(mark.now), perSize.Quantile(mark.was)
	}
	return s
}

// fallWatch looks for a fall in one endpoint's times.
type fallWatch struct {
	// open gathers the next batch, of times for their size.
	open     meter.Sketch
	attempts float64
	openedAt mono.Time
	// last closed at openedAt, and before is the batch before it.
	last, before fallBatch

	// watched says that there are enough requests to show a fall. latest gathers the next glance at them.
	watched   bool
	latest    meter.Sketch
	glancedAt mono.Time
	// fallen is the cutoff until fallEnds.
	fallen   time.Duration
	fallEnds mono.Time
}

type fallBatch struct {
	speeds speeds
	cutoff time.Duration
}

// learn takes a step's report, and the cutoff that it led to.
func (w *fallWatch) learn(now mono.Time, r *pb.EndpointReport, cutoff time.Duration) {
	for _, p := range r.Plans {
		w.attempts += float64(p.Attempts)
	}
	if w.open.MergeProto(r.PerSize); w.open.Count() < batchCount || now.Sub(w.openedAt) < batchSpan {
		return
	}
	closed := fallBatch{speedsOf(&w.open), cutoff}
	w.before, w.last = cmp.Or(w.last, closed), closed
	w.watched = w.open.Count() >= leastWatched*now.Sub(w.openedAt).Seconds() && w.attempts >= leastAttempted*w.open.Count()
	w.open, w.attempts, w.openedAt = meter.Sketch{}, 0, now
}

// glance takes one client's report as it arrives. It reports whether some cutoff has fallen so far that clients must hear of it at once.
func (all tails) glance(now mono.Time, reports []*pb.EndpointReport) (fell bool) {
	for _, r := range reports {
		if t := all[r.Name]; t != nil && t.falls.watched {
			t.falls.glance(now, r.PerSize, t.cutoff)
			fell = fell || t.falls.shorten(now, t.cutoff) < scale(t.told, 1-urgentFall)
		}
	}
	return fell
}

func (w *fallWatch) glance(now mono.Time, perSize *pb.Sketch, cutoff time.Duration) {
	if w.latest.MergeProto(perSize); w.latest.Count() < glanceCount || now.Sub(w.glancedAt) < glanceSpan {
		return
	}
	latest, before := speedsOf(&w.latest), w.before
	w.latest, w.glancedAt = meter.Sketch{}, now
	if now.Sub(w.openedAt) >= leaderFollows {
		before = w.last
	}
	for i, then := range before.speeds {
		left := max(math.Pow(float64(latest[i].now)/float64(then.now), fallPower), 1-mostFall)
		if fallen := scale(before.cutoff, left); latest[i].now < scale(then.was, fallBand) && fallen < w.shorten(now, cutoff) {
			w.fallen, w.fallEnds = fallen, now.Add(fallHolds)
		}
	}
}

// shorten returns a cutoff with any fall.
func (w *fallWatch) shorten(now mono.Time, cutoff time.Duration) time.Duration {
	if now < w.fallEnds {
		return max(min(cutoff, w.fallen), time.Microsecond)
	}
	return cutoff
}
