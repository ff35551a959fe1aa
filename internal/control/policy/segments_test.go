package policy

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAHarmfulPlanIsWithdrawnFromMoreSegmentsThanTheTermsList(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w, e := withModels(t, twoModels), uplift.New(false)
	w.hints, w.rate = nil, 3000
	w.segment = func() string { return fmt.Sprint(w.random.IntN(300)) }
	w.decided = func(d choose.Decision) {
		r := uplift.Record{Assignment: d.Assignment, First: true, HasOutcome: true, Outcome: 0.3 * w.random.NormFloat64()}
		if r.Delivered = d.Plan != nil; r.Delivered {
			r.Outcome--
		}
		if r.SampleRate > 0 {
			e.Observe(time.Duration(w.now), &r)
		}
	}
	for range 12 {
		w.run(3 * time.Second)
		w.brain.Estimates(w.now, e.Estimates())
	}
	w.within("the share that still gets it", w.run(2 * time.Second)["big"]/w.rate, 0, 0.07)
	w.notes("128 segments")
}

func TestSegmentsKeepTheirPlacesThroughAFailover(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	names := func() (all []string) {
		for _, s := range w.out.Terms.Segments {
			all = append(all, s.Name)
		}
		return all
	}
	w.hints, w.segment = nil, func() string { return fmt.Sprint(w.random.IntN(300)) }
	w.run(4 * time.Second)
	before := names()
	w.failOver()
	if w.run(4 * time.Second); len(before) < 128 || !slices.Equal(names(), before) {
		t.Errorf("%q became %q", before, names())
	}
}

func TestTermsSpellASegmentAsTheConfigurationDoes(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels+"segments: {minors: {max_coverage: 0%}}")
	w.rate, w.segment = 300, func() string { return "Minors" }
	if w.run(3 * time.Second); named(w.out.Terms.Segments, "minors").GetSkip() != 1 {
		t.Errorf("an SDK that matches exactly is not bound by %v", w.out.Terms.Segments)
	}
}

func TestMaxCoverageHoldsOnAShardWithRoom(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
pools: {store: {kind: opportunistic, sharded: true}}
plans: {big: {uses: {store: 8ms}, mode: live}}
segments: {poor: {max_coverage: 10%}}`)
	w.setGates(Gate{"store", "0", 32, 0}, Gate{"store", "1", 1, 0}, Gate{"store", "2", 1, 0}, Gate{"store", "3", 1, 0})
	w.hints["poor"]["big"] = 1
	var segment string
	w.segment = func() string {
		segment = []string{"poor", "rich", "rich", "rich", "rich"}[w.random.IntN(5)]
		return segment
	}
	w.shard = func() string {
		if segment == "poor" {
			return "0"
		}
		return fmt.Sprint(w.random.IntN(4))
	}
	w.run(10 * time.Second)
	w.within("coverage", w.run(6 * time.Second)["poor"]/300, 0.06, 0.12)
}

// gets reports whether the terms let a segment have the first plan.
func (w *world) gets(segment string) bool {
	b := choose.Bid{Options: make([]choose.Option, 1)}
	choose.Compile(w.out.Terms).Weigh(&choose.Input{Segment: segment}, 0, 0, &b)
	return w.out.Terms.Segments[b.Segment].Plans[0].Ceiling > 0
}

func TestAWithdrawalFollowsASegmentThatGetsTermsOfItsOwn(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.hints, w.segment = nil, func() string { return fmt.Sprint(w.random.IntN(140)) }
	w.run(3 * time.Second)
	w.rate, w.segment = 100, func() string { return "late" }
	w.run(time.Second)
	if w.hear(bigIn("", -2, -1)); w.gets("late") {
		t.Fatal("the plan is not withdrawn")
	}
	w.pass(2 * forgetAfter)
	if w.run(2 * time.Second); named(w.out.Terms.Segments, "late") == nil || w.gets("late") {
		t.Error("the plan came back once the segment had room")
	}
	if w.hear(bigIn("late", 1, 2)); !w.gets("late") {
		t.Error("a plan that recovers does not return")
	}
}

func TestWithdrawalsBindInMoreSegmentsThanTheTermsHaveRoomFor(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	var harm []*pb.Estimate
	for i := range 2 * maxWithdrawnSegments {
		harm = append(harm, bigIn(fmt.Sprint(i), -2, -1))
	}
	w.hear(harm...)
	for _, segment := range []string{"0", "300", "99"} {
		if w.gets(segment) {
			t.Errorf("the segment %s gets the plan", segment)
		}
	}
}

func TestASuccessorKnowsThatSegmentsWereWithdrawnTogether(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.hints, w.segment = nil, func() string { return fmt.Sprint(w.random.IntN(140)) }
	w.run(3 * time.Second)
	w.rate, w.segment = 100, func() string { return "" }
	w.run(2 * time.Second)
	w.hear(bigIn("", -2, -1))
	w.pass(2 * forgetAfter)
	w.run(2 * time.Second)
	w.failOver()
	w.segment = func() string { return "late" }
	if w.run(2 * time.Second); named(w.out.Terms.Segments, "late") == nil || w.gets("late") {
		t.Error("the plan came back once the segment had room")
	}
}

func TestASegmentsOwnTermsKeepTheLimitOfWhatItStandsFor(t *testing.T) {
	t.Parallel()
	skips := map[string]bool{"7.0": true, "7.00": true, "1.2E7": true, "adults, 7": true, "9": true, "7.5": false, "12000000.0": false}
	w := withModels(t, twoModels+"segments: {'7': {max_coverage: 0%}, '12000000': {max_coverage: 0%}, '9.0': {max_coverage: 0%}, '12000000.0': {max_coverage: 50%}}")
	names := slices.Sorted(maps.Keys(skips))
	w.rate, w.segment = 300, func() string { return names[w.random.IntN(len(names))] }
	w.run(3 * time.Second)
	for name, want := range skips {
		if terms := named(w.out.Terms.Segments, name); terms == nil || (terms.Skip == 1) != want {
			t.Errorf("%s has the terms %v", name, terms)
		}
	}
}
