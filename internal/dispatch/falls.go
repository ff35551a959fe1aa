package dispatch

import (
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
	// It is measured from a batch that is older than leaderFollows.
	leaderFollows = 1250 * time.Millisecond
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

// glance takes one client's report as it arrives. It reports whether some cutoff has fallen so far that clients must hear of it at once.
func (all tails) glance(now mono.Time, reports []*pb.EndpointReport) (fell bool) {
	for _, r := range reports {
		if t := all[r.Name]; t != nil && t.watched {
			t.glance(now, r.PerSize)
			fell = fell || t.shortest(now) < scale(t.told, 1-urgentFall)
		}
	}
	return fell
}

func (t *tail) glance(now mono.Time, perSize *pb.Sketch) {
	if t.latest.MergeProto(perSize); t.latest.Count() < glanceCount || now.Sub(t.glancedAt) < glanceSpan {
		return
	}
	latest := speedsOf(&t.latest)
	t.latest, t.glancedAt = meter.Sketch{}, now
	before, calmest := t.batches[0].speeds, t.cutoff
	for _, b := range t.batches {
		if calmest = min(calmest, b.p99); now.Sub(b.closedAt) >= leaderFollows {
			before = b.speeds
		}
	}
	for i, then := range before {
		left := max(math.Pow(float64(latest[i].now)/float64(then.now), fallPower), 1-mostFall)
		if fallen := scale(calmest, left); latest[i].now < scale(then.was, fallBand) && fallen < t.shortest(now) {
			t.fallen, t.fallEnds = fallen, now.Add(fallHolds)
		}
	}
}

// shortest is the cutoff with any fall.
func (t *tail) shortest(now mono.Time) time.Duration {
	if now < t.fallEnds {
		return max(min(t.cutoff, t.fallen), time.Microsecond)
	}
	return t.cutoff
}
