package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/market"
)

// twoTeams has two endpoints with a plan each on one pool, which can serve 440 requests a second.
func twoTeams(t *testing.T, first, second string, secondsHint, secondsTraffic float64) *world {
	w := newWorld(t, noLevers+fmt.Sprintf("plans:\n  first: {uses: {spot: 13ms}, mode: live%s}\n  second: {uses: {spot: 13ms}, mode: live%s}", first, second))
	w.rate, w.segment = 1200, func() string { return "all" }
	w.hints = map[string]map[string]float64{"all": {"first": 0.8, "second": secondsHint}}
	w.route = func(in *choose.Input) {
		if in.Endpoint = "first"; w.random.Float64() < secondsTraffic {
			in.Endpoint = "second"
		}
		in.Has = func(plan string) bool { return plan == in.Endpoint }
	}
	w.run(25 * time.Second)
	return w
}

func TestLargerUnitsStarveNoOtherTeam(t *testing.T) {
	slowtest.Sweep(t)
	for _, hint := range []float64{48, 1e-6} {
		w := twoTeams(t, "", "", hint, 0.5)
		sums := w.run(5 * second)
		w.within("the first team's share", sums["first"]/sums["attempts"], 0.43, 0.57)
		w.within("the pool's use", sums["spot"]/w.booked("spot", 5), 0.9, 1.1)
	}
}

func TestWhatOneTeamLeavesGoesToTheOther(t *testing.T) {
	slowtest.Sweep(t)
	w := twoTeams(t, "", "", 0.001, 0.05)
	sums := w.run(5 * second)
	w.within("the small team's coverage", sums["second"]/(0.05*w.rate), 0.8, 1.1)
	w.within("the pool's use", sums["spot"]/w.booked("spot", 5), 0.9, 1.1)
}

func TestWorthDecidesBetweenPlansThroughAChangeOfLeader(t *testing.T) {
	slowtest.Sweep(t)
	w := twoTeams(t, ", worth: 0.12", ", worth: 0.001", 48, 0.5)
	for range 2 {
		sums := w.run(5 * second)
		w.within("the share of the plan that is worth twice as much", sums["first"]/sums["attempts"], 0.68, 0.82)
		w.within("its scale", w.out.Terms.Segments[1].Plans[0].Unhinted, 0.119, 0.121)
		w.brain = New(w.cfg, w.saved, w.now, 2)
		w.brain.Gates(w.now, w.gates)
		w.run(8 * second)
	}
}

func TestNormalizedTermsLeadToTheSameChoices(t *testing.T) {
	w := settled(t, twoLevers+"segments: {rich: {max_coverage: 30%}}")
	unit := market.UnitOf(w.out.Terms)
	var choosers [2]*choose.Chooser
	for i, terms := range []*choose.Compiled{w.terms, choose.Compile(market.Scaled(w.out.Terms, unit))} {
		choosers[i] = choose.NewChooser(1)
		choosers[i].Renew(0, terms, w.now.Add(time.Hour))
		choosers[i].Capacity(0, "spot", 3)
	}
	var attempts, perMs float64
	for range 2000 {
		in := &choose.Input{Endpoint: "home", Segment: w.segment(), Shard: w.shard(), Hints: []choose.Hint{{Plan: "big", Value: 4 * w.random.Float64()}, {Plan: "wide", Value: 4 * w.random.Float64()}}}
		rnd := w.random.Uint64()
		a, b := choosers[0].Decide(w.now, in, rnd), choosers[1].Decide(w.now, in, rnd)
		if a.About != b.About || a.Reason != b.Reason {
			t.Fatalf("%s (%v) became %s (%v)", a.About, a.Reason, b.About, b.Reason)
		}
		if b.Plan != nil && b.About == "big" {
			attempts, perMs = attempts+1, perMs+b.Value/12
		}
	}
	w.within("the value of a millisecond", perMs/attempts, 0.5, 2)
}

func TestAdviceStartsFromNoReplicasAndHoldsStill(t *testing.T) {
	slowtest.Sweep(t)
	for name, c := range map[string]struct {
		worth       string
		least, most float64
	}{
		"all demand": {"", 6, 8},
		// A core costs 2 an hour and serves 300,000 requests, so about the better half of them pay for it.
		"with a worth": {", worth: 0.0000075", 3, 4},
		"worthless":    {", worth: 0.0000001", 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, noLevers+"plans: {big: {uses: {spot: 12ms}, mode: live"+c.worth+"}}")
			advised := func() float64 { return w.brain.Status(w.now).Advice[0].AdvisedCores }
			w.rate, w.advised = 500, true
			w.setCores("spot", 0)
			w.run(20 * second)
			first := advised()
			w.within("the advice with no replica", first, c.least, c.most)
			w.setCores("spot", int(first))
			w.run(20 * second)
			w.rate = 0
			w.run(time.Minute)
			w.within("the advice with replicas, after a lull", advised(), first, min(first+1, c.most))
			w.run(4 * time.Minute)
			w.within("the advice with no requests", advised(), 0, 0)
		})
	}
}

func BenchmarkDemandCurves(b *testing.B) {
	w := settled(b, twoLevers)
	for b.Loop() {
		w.brain.Survey(w.now.Add(time.Minute)).Draw()
	}
}
