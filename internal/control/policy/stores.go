package policy

import (
	"cmp"
	"time"

	"github.com/lanternfeed/ebb/internal/control/meter"
	"github.com/lanternfeed/ebb/internal/dispatch/window"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// A window is offered more than its limit, so that a plan is waiting when a turn is free. Its dispatcher turns the least valuable away.
	// Each is taken to have growingRoom beyond its limit, so that one that has shrunk gets plans enough to recover.
	overbookStore, growingRoom = 1.3, 0.25
	// A step's reads are summed up in at most readsPerStep, so that no one step decides a store's distance.
	readsPerStep = 3
	// Windows grow only when they are full. Their mean has surely grown if it is so many times as large.
	clearGrowth = 1.05
)

// storeState is what the leader knows of a pool that is a store.
type storeState struct {
	// Recent sums, as in pb.StoreReport.
	windows, limit, flight, admitted, refused float64
	reads                                     []*pb.Sketch // of the last steps

	// Of those reads:
	median, p99 time.Duration
	// fullRead is how long reads took when the windows were last full, and fullLimit their mean limit then.
	fullRead  time.Duration
	fullLimit float64

	distance window.Distance
}

// learnStore takes a step's reports.
func (b *Brain) learnStore(elapsed time.Duration, p *pool, r *pb.Report) {
	s, report := &p.store, named(r.GetStores(), p.Name)
	s.learn(elapsed, report)
	var latest meter.Sketch
	latest.MergeProto(report.GetReads())
	sample := make([]time.Duration, int(min(latest.Count(), readsPerStep)))
	for i := range sample {
		sample[i] = latest.Quantile((float64(i) + 0.5) / float64(len(sample)))
	}
	s.distance.Learn(sample, ratio(report.GetLimitSeconds(), report.GetWindowSeconds()), b.storeNeed(p.Name).Span)
	s.distance.Bound(b.storeNeed(p.Name).Quickest)
	s.learnFull(report.GetRefused() > 0, s.distance.SlowRead(b.storeNeed(p.Name).PerTrip, 1))
}

// learnFull notes the reads of full windows. Those keep their size for as long as a small limit leaves them nearly empty.
// A read that took over slow has shrunk its window, and says no more of the rest.
func (s *storeState) learnFull(refused bool, slow time.Duration) {
	switch limit, took := ratio(s.limit, s.windows), min(s.p99, slow); {
	case took == 0:
	case refused:
		s.fullRead, s.fullLimit = took, limit
	case limit > clearGrowth*s.fullLimit:
		s.fullRead, s.fullLimit = max(s.fullRead, took), limit
	}
}

// learn takes a step's report of the store, which may be nil.
func (s *storeState) learn(elapsed time.Duration, r *pb.StoreReport) {
	keep := fade(elapsed, spareMemory)
	s.windows, s.limit, s.flight = s.windows*keep+r.GetWindowSeconds(), s.limit*keep+r.GetLimitSeconds(), s.flight*keep+r.GetFlightSeconds()
	s.admitted, s.refused = s.admitted*keep+float64(r.GetAdmitted()), s.refused*keep+float64(r.GetRefused())
	s.reads = keepLast(append(s.reads, r.GetReads()), int(statusMemory/step))
	var reads meter.Sketch
	for _, step := range s.reads {
		reads.MergeProto(step)
	}
	s.median, s.p99 = reads.Quantile(0.5), reads.Quantile(0.99)
}

// slowRead is how long a read of a store may take before its windows shrink.
func (b *Brain) slowRead(p *pool) time.Duration { return p.slowReadFor(b.storeNeed(p.Name).PerTrip) }

func (p *pool) slowReadFor(span time.Duration) time.Duration {
	slow := p.store.distance.SlowRead(span, p.share)
	return max(min(slow, cmp.Or(p.MaxDelay, slow)), time.Microsecond)
}

func (b *Brain) storeStatus(p *pool) *pb.StoreStatus {
	s := &p.store
	status := &pb.StoreStatus{
		Name: p.Name, Limit: ratio(s.limit, p.elapsed), InFlight: ratio(s.flight, p.elapsed), AdmittedPerS: ratio(s.admitted, p.elapsed),
		ReadP50Ms: millis(s.median), ReadP99Ms: millis(s.p99), SlowReadMs: millis(b.slowRead(p)),
		Price: named(b.out.Terms.GetPools(), p.Name).GetPrice(),
	}
	if s.refused >= 1 { // Counts that fade alike would keep their ratio after the last plan.
		status.Refused = s.refused / (s.refused + s.admitted)
	}
	return status
}
