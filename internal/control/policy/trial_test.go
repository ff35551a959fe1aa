package policy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// twoModels has room for every request in "spot", and for about a fifth of them in "small".
const twoModels = `
pools: {spot: {kind: opportunistic}, small: {kind: opportunistic}}
plans:
  big: {uses: {spot: 5ms}, mode: live}
`

func withModels(t *testing.T, text string) *world {
	w := newWorld(t, text)
	w.setGates(Gate{Pool: "spot", Cores: 100}, Gate{Pool: "small", Cores: 3})
	w.hints = map[string]map[string]float64{"rich": {"big": 1, "next": 9}, "poor": {"big": 1, "next": 9}}
	return w
}

func (w *world) status(plan string) *pb.PlanStatus { return named(w.brain.Status(w.now).Plans, plan) }

func (w *world) notes(words string) {
	w.Helper()
	if notes := w.brain.Status(w.now).Notes; !slices.ContainsFunc(notes, func(n string) bool { return strings.Contains(n, words) }) {
		w.Errorf("status does not say %q: %q", words, notes)
	}
}

func TestShadowForecastsWhatALivePlanWouldGet(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, uses := range []string{"spot: 10ms", "small: 10ms"} {
		plan := func(mode string) string { return twoModels + fmt.Sprintf("  next: {uses: {%s}, mode: %s}", uses, mode) }
		w := withModels(t, plan("shadow"))
		w.run(12 * time.Second)
		forecast := w.status("next").Target
		w.blames("next", "mode", "next", 0.9*forecast)
		w.within("the live plan's share beside it", w.run(2 * time.Second)["big"]/w.rate, 0.95, 1)
		w.brain.SetConfig(w.now, w.parse(plan("live")))
		w.run(12 * time.Second)
		w.within("the forecast with "+uses, forecast/(w.run(4 * time.Second)["next"]/w.rate), 0.85, 1.2)
	}
}

func TestShadowDoesNotCountOnAPlanThatIsTooSlow(t *testing.T) {
	t.Parallel()
	w := withModels(t, "pools: {spot: {kind: opportunistic}}\nendpoints: {home: {cutoff: 19ms}}\nplans: {next: {uses: {spot: 60ms}}}")
	w.hints = nil
	w.run(12 * time.Second)
	w.within("the forecast", w.status("next").Target, 0, 0)
	w.within("requests that end as shadow", w.brain.Status(w.now).Reasons["shadow"], 0, 0)
	w.blames("next", "cutoff", "home", 0.99)
}

func TestADarkPlanRunsBesideALiveOneAndTakesNothingFromIt(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	w := withModels(t, twoModels+"  next: {uses: {small: 10ms}, mode: dark}")
	w.ending = func(_ *choose.Input, d choose.Decision) choose.Reason {
		if !d.Dark {
			return choose.Enhanced
		} else if d.Assignment.Treated {
			t.Fatalf("a dark plan took a treated request: %+v", d)
		}
		return choose.Dark
	}
	w.run(12 * time.Second)
	sums := w.run(5 * time.Second)
	w.within("the live plan's share", sums["big"]/w.rate, 0.97, 0.99)
	w.within("the dark plan's", sums["next"]/w.rate, 0.015, 0.025)
	w.within("its target", w.status("next").Target, 0.015, 0.025)
	w.blames("next", "mode", "next", 0.015)
}

func TestANewPlanIsNotHeldBackByOldRequestsInThinTraffic(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 60
	w.run(90 * time.Second)
	w.cfg = w.parse(twoModels + "  next: {uses: {spot: 10ms}, mode: live}")
	w.brain.SetConfig(w.now, w.cfg)
	w.run(8 * time.Second)
	w.within("requests that end at a ceiling, with none set", w.brain.Status(w.now).Reasons["ceiling"], 0, 0)
	w.run(8 * time.Second)
	w.within("the new plan's share", w.run(5 * time.Second)["next"]/w.rate, 0.9, 1)
}

func TestWildRequestsShutNobodyOut(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for name, wild := range map[string]*pb.Offer{
		"a hint":          {Size: 1, Plans: []*pb.OfferedPlan{{Name: "big", Hinted: true, Hint: 1e12}}},
		"a size":          {Size: 1e9, Plans: []*pb.OfferedPlan{{Name: "big", Hinted: true, Hint: 1}}},
		"a hint and size": {Size: 1e6, Plans: []*pb.OfferedPlan{{Name: "big", Hinted: true, Hint: 1e30}}},
		"every hint":      {Size: 1, Plans: []*pb.OfferedPlan{{Name: "big", Hinted: true, Hint: 1e30}, {Name: "wide", Hinted: true, Hint: 1e20}}},
	} {
		w := settled(t, twoLevers)
		before, terms := w.run(2 * time.Second)["attempts"], w.out.Terms
		wild.Weight, wild.Endpoint, wild.Segment = 1, "home", "rich"
		for range 5 {
			w.brain.traffic.addOffer(w.now, wild)
		}
		w.rate *= 1.25
		w.run(time.Second)
		w.within(name+": the bid of explored work", w.out.Terms.Plans[0].ExploreBid/terms.Plans[0].ExploreBid, 0.5, 2)
		w.within(name+": exploration", w.out.Terms.Segments[1].Plans[0].Explore/terms.Segments[1].Plans[0].Explore, 0.5, 2)
		w.within(name+": pooled hints", ratio(w.out.Terms.Segments[2].Plans[0].TypicalHint, terms.Segments[2].Plans[0].TypicalHint), 0, 1.1)
		w.within(name+": attempts", w.run(2 * time.Second)["attempts"]/before, 0.85, 1.3)
	}
}

func TestNamesMatchInAnyLetterCase(t *testing.T) {
	t.Parallel()
	w := withModels(t, `
pools: {Spot: {kind: opportunistic}}
endpoints: {HOME: {cutoff: 20ms}, hmoe: {cutoff: 1ms}}
plans: {big: {uses: {SPOT: 5ms}, mode: live}}
segments: {Poor: {max_coverage: 0%}, "RICH ": {max_coverage: 50%}, minor: {max_coverage: 0%}}`)
	w.within("attempts in a segment with no coverage, from the start", w.run(12 * time.Second)["poor"], 0, 0)
	w.within("coverage of one with half", w.run(5 * time.Second)["rich"]/(w.rate/2), 0.4, 0.55)
	w.within("the cutoff in microseconds", float64(w.out.Terms.Endpoints[0].CutoffUs), 1, 20_000)
	w.blames("BIG", "segment", "Poor", 0.4)
	for _, words := range []string{`segment "minor"`, `endpoint "hmoe"`, `pool as "small"`} {
		w.notes(words)
	}
}

func TestAShardInAnotherLetterCaseIsPointedOut(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoLevers)
	w.shard = func() string { return "eu" }
	w.setGates(Gate{Pool: "store", Shard: "EU", Cores: 1})
	w.run(8 * time.Second)
	w.notes(`shard "eu"`)
}

func TestABiasedEstimateSteersNothing(t *testing.T) {
	slowtest.Sweep(t)
	t.Parallel()
	for _, c := range []struct {
		bias    pb.Bias
		measure string
		steers  bool
	}{
		{pb.Bias_BIAS_EVENTS_ONLY, "", false},
		{pb.Bias_BIAS_EVENTS_ONLY, "measure: {missing_outcome: unknown}", true},
		{pb.Bias_BIAS_UNEVEN, "measure: {missing_outcome: unknown}", false},
	} {
		w := withModels(t, twoModels+c.measure)
		w.run(8 * time.Second)
		for _, bias := range []pb.Bias{pb.Bias_BIAS_NONE, c.bias} {
			w.brain.Estimates(w.now, &pb.Estimates{Estimates: []*pb.Estimate{{Segment: "rich", Plan: "big", B: 7, Uplift: 7, Low: 6, High: 8, Bias: bias}}})
		}
		w.run(time.Second)
		if worth := named(w.out.Terms.Segments, "rich").Plans[0]; (worth.Offset == 7) != c.steers {
			t.Errorf("%+v: %v", c, worth)
		} else if !c.steers {
			w.notes("missing_outcome")
		}
	}
}

func TestAnotherServicesRequestsDoNotLowerAPlansCeiling(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	w.rate = 200
	w.run(4 * time.Second)
	other := slices.Repeat([]*pb.Offer{{Weight: 10, Size: 1, Endpoint: "home", Segment: "rich"}}, 400)
	w.brain.Report(w.now, &pb.Report{Clients: &pb.ClientReport{Offers: other}})
	w.run(time.Second)
	w.within("the ceiling", named(w.out.Terms.Segments, "rich").Plans[0].Ceiling, 1, 1)
}

func TestNoDitherIsWidenedWhileAClientWouldIgnoreIt(t *testing.T) {
	t.Parallel()
	w := withModels(t, twoModels)
	for _, follows := range []bool{true, false} {
		offer := &pb.Offer{Weight: 1, Size: 1, Endpoint: "home", Segment: "unhinted", Dithers: follows}
		w.brain.Report(w.now, &pb.Report{Clients: &pb.ClientReport{Offers: []*pb.Offer{offer}}})
		w.run(2 * time.Second)
		if dither := named(w.out.Terms.Segments, "unhinted").Plans[0].Dither; dither > 0 != follows {
			t.Errorf("the dither is %v, and every client follows it: %v", dither, follows)
		}
	}
}
