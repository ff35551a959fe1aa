package meter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/harm"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const (
	// maxSlices is several seconds' worth, from both kinds of cell.
	maxSlices = 64
	// A trial has read a slice before readWithin more have passed, so a client that could not report keeps no older one.
	readWithin = 24
	// A request counts in the slice that it began in, or in the one that was lastStretch before its baseline ended.
	lastStretch = 100 * time.Millisecond
	// A cutoff is about 0.8 of p99, so a reply that leaves after lateAfter of it is in the tail because it was held.
	lateAfter = 1.3
	// SeveralCells is a SliceReport's cell if it has more than one.
	SeveralCells = 1
)

type sliceKey struct {
	slice   int64
	testing bool
}

// Slices holds what the trials need of each slice. The zero value is empty.
type Slices struct{ table[sliceKey, sliceTally] }

type sliceTally struct {
	cell, requests uint64
	cutoffMs       int64
	endpoints      table[string, sliceEndpoint]
	plans          table[string, slicePlan]
}

type sliceEndpoint struct {
	times, replies  Sketch
	failed          uint64
	sizes, logSizes float64
}

type slicePlan struct {
	version         string
	wanted          uint64
	allowed, costMs float64
	apart           bool
}

// timing is how one request went.
type timing struct {
	took, held time.Duration
	failed     bool
}

// count files a request for the leader, or for the dispatcher.
func (s *Slices) count(in *choose.Input, d *choose.Decision, t timing, forLeader bool) {
	if d.Terms == nil {
		return
	}
	slice, counts := harm.SliceAt(d.Trial.UnixMs + max(t.took-lastStretch, 0).Milliseconds())
	cell := d.Cell.GetTrial()
	for len(s.keys) > 0 && s.keys[0].slice < slice-readWithin {
		remove(&s.table, s.values[0])
	}
	into := findOrAdd(&s.table, sliceKey{slice, forLeader && cell.GetTesting()}, maxSlices)
	into.requests, into.cell = into.requests+1, joinCells(into.cell, cell.GetSeed())
	into.cutoffMs = max(into.cutoffMs, max(d.Cutoff, d.SafeCutoff).Milliseconds())
	for _, won := range d.Trial.Won {
		if won.Plan != nil {
			findOrAdd(&into.plans, won.Plan.Name, choose.MaxPlans).count(won, forLeader)
		}
	}
	if !counts {
		return
	}
	e := entry(&into.endpoints, in.MeasuredAs(), MaxEndpoints)
	if e.sizes, e.logSizes = e.sizes+in.Units(), e.logSizes+math.Log(in.Units()); t.failed {
		e.failed++
		return
	}
	reply := t.took + t.held
	if forLeader {
		e.replies.Add(reply)
	}
	if d.SafeCutoff > 0 && float64(reply) > lateAfter*float64(d.SafeCutoff) {
		t.took = reply
	}
	e.times.Add(t.took)
}

func (p *slicePlan) count(won choose.Claim, forLeader bool) {
	allowed := won.BesideCell
	if forLeader {
		allowed = won.BesideFleet
	}
	p.version, p.wanted, p.allowed, p.costMs, p.apart = won.Plan.Version, p.wanted+1, p.allowed+float64(allowed), 0, true
	for _, stage := range won.Plan.Stages {
		p.apart = p.apart && stage.Kind == pb.StageKind_STAGE_KIND_GATED && !stage.Reserved
		p.costMs += stage.Cost.Seconds() * 1e3
	}
}

func joinCells(a, b uint64) uint64 {
	if a != 0 && b != 0 && a != b {
		return SeveralCells
	}
	return cmp.Or(a, b)
}

// Merge adds reports, leaving out whatever in them no honest client could have sent.
func (s *Slices) Merge(reports []*pb.SliceReport) {
	for _, r := range reports {
		findOrAdd(&s.table, sliceKey{r.Slice, r.Testing}, maxSlices).merge(r)
	}
}

func (t *sliceTally) merge(r *pb.SliceReport) {
	if r.Requests > maxCount {
		return
	}
	t.requests, t.cell, t.cutoffMs = t.requests+r.Requests, joinCells(t.cell, r.Cell), max(t.cutoffMs, r.CutoffMs)
	for _, from := range r.Endpoints {
		if math.Abs(from.LogSizes) < maxCount {
			e := entry(&t.endpoints, from.Name, MaxEndpoints)
			e.times.MergeProto(from.Times)
			e.replies.MergeProto(from.Replies)
			e.failed, e.sizes, e.logSizes = e.failed+min(from.Failed, r.Requests), e.sizes+amount(from.Sizes), e.logSizes+from.LogSizes
		}
	}
	for _, from := range r.Plans {
		if from.Wanted <= r.Requests && len(from.Version) <= MaxName {
			p := entry(&t.plans, from.Plan, choose.MaxPlans)
			p.costMs, p.apart = amount(from.CostMs), from.Apart
			p.version, p.wanted, p.allowed = from.Version, p.wanted+from.Wanted, p.allowed+min(amount(from.Allowed), float64(from.Wanted))
		}
	}
}

func (s *Slices) report() []*pb.SliceReport { return list(&s.table, reportSlice) }

func reportSlice(k sliceKey, t *sliceTally) *pb.SliceReport {
	return &pb.SliceReport{
		Slice: k.slice, Testing: k.testing, Cell: t.cell, Requests: t.requests, CutoffMs: t.cutoffMs,
		Endpoints: list(&t.endpoints, func(name string, e *sliceEndpoint) *pb.SliceEndpoint {
			return &pb.SliceEndpoint{Name: name, Times: e.times.Proto(), Replies: e.replies.Proto(), Failed: e.failed, Sizes: e.sizes, LogSizes: e.logSizes}
		}),
		Plans: list(&t.plans, func(name string, p *slicePlan) *pb.SlicePlan {
			return &pb.SlicePlan{Plan: name, Version: p.version, Wanted: p.wanted, Allowed: p.allowed, CostMs: p.costMs, Apart: p.apart}
		}),
	}
}

// Take returns one slice's requests in the cells that are not testing, and in all. It forgets
// that slice, earlier ones, and those that are too far ahead for any clock to have read them.
func (s *Slices) Take(slice int64) (calm, all *pb.SliceReport) {
	var both sliceTally
	calm = &pb.SliceReport{Slice: slice}
	for i, k := range slices.Backward(slices.Clone(s.keys)) {
		if k.slice == slice {
			r := reportSlice(k, s.values[i])
			if both.merge(r); !k.testing {
				calm = r
			}
		}
		if k.slice <= slice || k.slice > slice+maxSlices/2 {
			remove(&s.table, s.values[i])
		}
	}
	return calm, reportSlice(sliceKey{slice: slice}, &both)
}

// TimesOf converts a sketch that has been merged.
func TimesOf(p *pb.Sketch) (times harm.Times) {
	for i, bucket := range p.GetBuckets() {
		low, high := bounds(int(bucket))
		times = append(times, harm.Bin{Seconds: (low + high) / 2e9, Count: float64(p.Counts[i])})
	}
	return times
}
