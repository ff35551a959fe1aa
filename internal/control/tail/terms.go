package tail

import (
	"cmp"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Terms returns nil if the endpoint has no cutoff, and so gets no extra work. busy is
// baseline's use of its busiest pool.
func (t *Tail) Terms(name string, e config.Endpoint, busy float64) *pb.EndpointTerms {
	low := afterUnseenFall(scale(t.Low.P99, 1+t.byChance), busy)
	// The least of a few windows may still be a slow one. Groups count their tails against
	// the safe cutoff, so that is left to stand still while the trust rises.
	trusted := scale(low, firstTrust+(1-firstTrust)*t.Known)
	safe, longest := scale(low, config.SafeCutoffShare)-choose.TimerSlack, scale(trusted, config.SafeCutoffShare)-choose.TimerSlack
	cutoff := cmp.Or(e.Cutoff, scale(trusted, cmp.Or(e.CutoffShare, config.SafeCutoffShare))-choose.TimerSlack)
	// A duration is meant for every client, however the pooled p99 compares with it: one slow client can lift that.
	if e.AllowSlowerP99 && (e.Cutoff > 0 || cutoff > longest) {
		safe = 0
	} else {
		cutoff = min(cutoff, longest)
	}
	if low == 0 || cutoff <= 0 {
		return nil
	}
	// A delay that every request meets, such as a slow network's, can vanish in an instant. A bound
	// on the wait takes it off the very first reply, and costs little while it lasts.
	wait := e.MaxAddedWait
	if most := cutoff - t.Low.P50; safe > 0 && most > 0 && t.quickest > scale(cutoff, floorShare) {
		wait = min(cmp.Or(wait, most), most)
	}
	return &pb.EndpointTerms{
		Name: name, CutoffUs: cutoff.Microseconds(), SafeCutoffUs: safe.Microseconds(),
		MaxAddedWaitUs: wait.Microseconds(), MedianUs: t.Low.P50.Microseconds(), PaceMargin: t.paceMargin, FloorUs: t.floor.Microseconds(),
	}
}

// InCell is the cutoff of a cell, which only ever shortens the leader's. It leaves sudden falls to the dispatcher's watch.
// Before there are Samples it goes by the requests so far, since the leader's may come from much slower zones.
func (t *Tail) InCell(busy float64) time.Duration {
	p99 := min(afterUnseenFall(scale(t.calm, 1+t.byChance), busy), scale(t.Present.P99, cellShare*(1+t.byChance)))
	if t.Low.P99 == 0 {
		var first meter.Sketch
		first.Merge(&t.open.baseline)
		for i := range t.batches {
			first.Merge(&t.batches[i].baseline)
		}
		p99 = scale(first.Quantile(max(0.99-spareSlow/first.Count(), 0.5)), cellShare)
	}
	if p99 == 0 {
		return 0
	}
	return max(p99-choose.TimerSlack, time.Microsecond)
}

// afterUnseenFall allows for a fall in load that nothing shows yet. The fuller a queue, the more it shrinks.
func afterUnseenFall(p99 time.Duration, busy float64) time.Duration {
	return scale(p99, 1-min(unseenFall*busy/(1-min(busy, 1)), mostUnseen))
}
