package meter

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const ms = time.Millisecond

func attempt(surveyRate float64) choose.Decision {
	terms := choose.Compile(&pb.Terms{SurveyRate: surveyRate, Plans: []*pb.PlanTerms{{Name: "deep"}, {Name: "heavy"}}})
	return choose.Decision{Terms: terms, Plan: &choose.Plan{Name: "deep"}, About: "deep", Class: 3, SafeCutoff: 50 * ms}
}

func TestSketchQuantilesAreWithinABucket(t *testing.T) {
	check := rapid.Custom(func(t *rapid.T) []int64 {
		return rapid.SliceOfN(rapid.Int64Range(int64(100*time.Microsecond), int64(time.Hour)), 1, 300).Draw(t, "times")
	})
	for seed := range 100 {
		times := check.Example(seed)
		var halves [2]Sketch
		for i, d := range times {
			halves[i%2].Add(time.Duration(d))
		}
		s := halves[0]
		s.MergeProto(halves[1].Proto())
		slices.Sort(times)
		for i, want := range times {
			if got := s.Quantile((float64(i) + 0.5) / float64(len(times))); math.Abs(float64(got)/float64(want)-1) > 1.0/32 {
				t.Fatalf("seed %d: sample %d of %d is %d, and its quantile is %d", seed, i, len(times), want, got)
			}
		}
		if over := s.Over(s.Quantile(0.75)); math.Abs(over-s.Count()/4) > 0.01*s.Count() {
			t.Fatalf("seed %d: %v of %v are over p75", seed, over, s.Count())
		}
	}
}

// Reports from every release are merged, so a bucket's number keeps its meaning.
func TestBucketsAreTheTopBitsOfAFloat(t *testing.T) {
	for d := 1001 * time.Nanosecond; d < time.Hour; d += d/50 + 1 {
		var s Sketch
		s.Add(d)
		if got, want := s.Proto().Buckets[0], uint32(math.Float64bits(float64(d)/1e3)>>47)-1023<<5; got != want {
			t.Fatalf("%v is in bucket %d, want %d", d, got, want)
		}
	}
}

func TestClientLosesNothingUnderContention(t *testing.T) {
	const callers, each = 16, 2000
	c, merged, d := NewClient(1), NewMerger(1), attempt(1)
	var wg sync.WaitGroup
	for range callers {
		wg.Go(func() {
			in := &choose.Input{Endpoint: "home", Segment: "daily", Shard: "7", Size: 2, Hints: []choose.Hint{{Plan: "heavy", Value: 3}}}
			for range each {
				c.Observe(in, d, 40*ms, choose.Enhanced, 5*ms)
			}
		})
	}
	wg.Go(func() { merged.AddClient(c.Drain(time.Second)) })
	wg.Wait()
	merged.AddClient(c.Drain(9 * time.Second))

	const n = callers * each
	got := merged.Drain().Clients
	var weight float64
	for _, o := range got.Offers {
		if weight += float64(o.Weight); o.Size != 2 || len(o.Plans) != 2 || o.Plans[0].Hinted || o.Plans[1].Hint != 3 {
			t.Fatalf("offer %v", o)
		}
	}
	if len(got.Offers) >= maxOffers || math.Abs(weight/n-1) > 0.3 {
		t.Errorf("%d offers stand for %v of %d requests", len(got.Offers), weight, n)
	}
	got.Offers, got.Endpoints[0].ClientSeconds = nil, 0 // Some reports may have had no request.
	one := func(d time.Duration) *pb.Sketch {
		return &pb.Sketch{Buckets: []uint32{bucketOf(d)}, Counts: []uint64{n}}
	}
	want := &pb.ClientReport{
		ClientSeconds: 10, BacklogSeconds: 7.5, Requests: n, InTrials: n, Slices: []*pb.SliceReport{{Requests: n, CutoffMs: 50}},
		Endpoints: []*pb.EndpointReport{{Name: "home", Baseline: one(40 * ms), PerSize: one(20 * ms), AddedWait: one(5 * ms), Plans: []*pb.PlanCount{{Plan: "deep", Attempts: n}}}},
		Endings:   []*pb.EndingCount{{Segment: "daily", Plan: "deep", Reason: uint32(choose.Enhanced), Count: n, Size: 2 * n}},
		Attempts:  []*pb.AttemptCount{{Plan: "deep", Class: 3, Finished: n}},
		Shards:    []*pb.ShardCount{{Name: "7", Requests: n, Over: []uint64{0, 0, n, n, n}}},
	}
	if !proto.Equal(got, want) {
		t.Errorf("got %v\nwant %v", got, want)
	}
	if merged.Drain() != nil || c.Drain(time.Second).Requests != 0 {
		t.Error("draining left something behind")
	}
}

func TestReportsAreBoundedAndAlwaysEncode(t *testing.T) {
	c, d := NewClient(1), attempt(1)
	for i := range 20_000 {
		name := []string{fmt.Sprint(i), "\xff", strings.Repeat("x", 1000)}[i%3]
		c.Observe(&choose.Input{Endpoint: name, Segment: name, Shard: name, Size: math.Inf(1)}, d, time.Duration(i)*ms, choose.Late, -ms)
	}
	r := c.Drain(time.Second)
	wire, err := proto.Marshal(r)
	if err != nil || len(wire) > 512<<10 || len(r.Endpoints) != MaxEndpoints || r.Requests != 20_000 {
		t.Errorf("%d bytes, %d endpoints, %d requests: %v", len(wire), len(r.Endpoints), r.Requests, err)
	}
}

func TestGatesMergeByPoolAndShard(t *testing.T) {
	relay, leader := NewMerger(1), NewMerger(2)
	for _, shard := range []string{"a", "a", "b"} {
		g := NewGate()
		g.Baseline(4*ms, false)
		g.Extra("deep", "fetch", 0.5, 250*ms, true)
		g.Extra("deep", "fetch", 0.5, 125*ms, false)
		g.Drawn("rows", 10, 4)
		relay.AddGate("store", shard, g.Drain(time.Second, 1500*ms, 500*ms, 2))
	}
	leader.Add(relay.Drain())
	use := func(n float64) *pb.GateUse {
		return &pb.GateUse{Total: 2 * n, Baseline: 1.5 * n, Usable: 0.5 * n, Extra: 0.375 * n}
	}
	want := &pb.PoolReport{
		Name: "store",
		Gates: &pb.GateReport{
			Use: use(3), Active: &pb.Sketch{Buckets: []uint32{bucketOf(4 * ms)}, Counts: []uint64{3}},
			Stages: []*pb.StageWork{{
				Plan: "deep", Stage: "fetch", Units: 1.5, Seconds: 0.75, LostSeconds: 0.375,
				Costs: []*pb.CostBand{{Count: 3, Size: 1.5, Seconds: 0.75, SizeSquared: 0.75, SizeSeconds: 0.375, SecondsSquared: 0.1875}},
			}},
			Draws: []*pb.CapDraw{{Cap: "rows", Wanted: 30, Got: 12}},
		},
		Shards: []*pb.ShardUse{{Name: "a", Use: use(2)}, {Name: "b", Use: use(1)}},
	}
	if got := leader.Drain().Pools; len(got) != 1 || !proto.Equal(got[0], want) {
		t.Errorf("got %v\nwant %v", got, want)
	}
}

func TestAGateThatFailsFastCountsForLittleUntilItStops(t *testing.T) {
	g := NewGate()
	for i := range 200 {
		g.Extra("heavy", "infer", 1, 0, i%10 == 0)
	}
	usable := func() float64 { return g.Drain(time.Second, 0, time.Second, 1).Use.Usable }
	if got := usable(); got > 0.2 {
		t.Errorf("while failing, %v of a core counts", got)
	}
	for range 5 {
		usable()
	}
	if got := usable(); got != 1 {
		t.Errorf("after a rest, %v of a core counts", got)
	}
}

func BenchmarkObserve(b *testing.B) {
	c, d := NewClient(1), attempt(0.001)
	b.ReportAllocs()
	b.RunParallel(func(p *testing.PB) {
		in := &choose.Input{Endpoint: "home", Segment: "daily", Shard: "7"}
		for i := 0; p.Next(); i++ {
			c.Observe(in, d, time.Duration(10+i%50)*ms, choose.Enhanced, 0)
		}
	})
}

func BenchmarkBaseline(b *testing.B) {
	g := NewGate()
	b.ReportAllocs()
	b.RunParallel(func(p *testing.PB) {
		for i := 0; p.Next(); i++ {
			g.Baseline(time.Duration(1+i%50)*ms, false)
		}
	})
}
