package dispatch

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/control/governor"
	"github.com/lanternfeed/ebb/internal/control/meter"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestANewDispatcherTakesOverFromItsClientsAndStopsNoPlan(t *testing.T) {
	former := newRig(t).serve(15*time.Second, 40*ms, replica1, governor.Hosts{})
	const formerCutoffUs = 12_345 // which no measure of these requests gives
	var saved pb.SavedCell
	if err := proto.Unmarshal(former.Saved, &saved); err != nil {
		t.Fatal(err)
	}
	saved.Cutoffs[0].SafeCutoffUs = formerCutoffUs
	former.Saved, _ = proto.Marshal(&saved)
	for _, sameCell := range []bool{true, false} {
		r, client := newRig(t), meter.NewClient(1)
		if !sameCell {
			r.cfg.Name = "another"
		}
		for _, terms := range []*pb.CellTerms{former, r.serve(time.Second, 40*ms, replica1, governor.Hosts{})} {
			client.Observe(&choose.Input{Endpoint: "home"}, choose.Decision{Cell: terms}, 30*ms, choose.LowValue, 0)
		}
		r.FromClient(r.time, r.client, client.ForDispatcher(r.time))
		hasCutoff := r.serve(300*ms, 40*ms, replica1, governor.Hosts{}).Cutoffs[0].SafeCutoffUs == formerCutoffUs
		r.serve(5700*ms, 40*ms, replica1, governor.Hosts{})
		probed := slices.ContainsFunc(r.told, func(m *pb.ToClient) bool { return len(m.Terms.GetCuts()) > 0 })
		if hasCutoff != sameCell || probed == sameCell {
			t.Errorf("the same cell: %v; has the former cutoff: %v; probed: %v", sameCell, hasCutoff, probed)
		}
	}
}

func TestASlowSpellAfterATakeoverDoesNotLengthenTheCellsCutoff(t *testing.T) {
	former := newRig(t).serve(15*time.Second, 40*ms, replica1, governor.Hosts{})
	r, calm := newRig(t), former.Cutoffs[0].SafeCutoffUs
	r.FromClient(r.time, r.client, &pb.FromClient{Report: &pb.ClientReport{Saved: former.Saved}})
	if c := r.serve(4*time.Second, 60*ms, replica1, governor.Hosts{}).Cutoffs[0]; c.SafeCutoffUs > calm {
		t.Errorf("after four slow seconds, %d µs has become %v", calm, c)
	}
	if c := r.serve(20*time.Second, 60*ms, replica1, governor.Hosts{}).Cutoffs[0]; c.SafeCutoffUs < calm*5/4 {
		t.Errorf("the rise has lasted, but %d µs has become only %v", calm, c)
	}
}

func TestADispatcherWhoseClientsWereAwayAsksThemAgain(t *testing.T) {
	r := newRig(t)
	r.serve(8*time.Second, 40*ms, replica1, governor.Hosts{})
	r.wait(3 * time.Second)
	if terms := r.serve(time.Second, 40*ms, replica1, governor.Hosts{}); !terms.WantsSaved || len(terms.Saved) > 0 {
		t.Errorf("the terms are %v", terms)
	}
}

func TestTermsThatTellOfALastingCutAlsoSaveIt(t *testing.T) {
	r := newRig(t)
	r.serve(8*time.Second, 40*ms, reserved1, governor.Hosts{})
	r.serve(4*time.Second, 40*ms, reserved1, governor.Hosts{Stolen: 0.3})
	for _, g := range r.gates {
		g.deaf = !g.Opportunistic
	}
	r.serve(20*time.Second, 40*ms, replica1, governor.Hosts{})
	first := slices.IndexFunc(r.told, func(m *pb.ToClient) bool { return len(m.Terms.GetCuts()) > 0 && m.Terms.Cuts[0].State == "resting" })
	var saved pb.SavedCell
	if first < 0 || proto.Unmarshal(r.told[first].Terms.Saved, &saved) != nil || len(saved.Scope.GetCuts()) != 1 {
		t.Errorf("message %d saved %v", first, &saved)
	}
}

func TestEveryCutIsHandedOverHoweverLargeTheState(t *testing.T) {
	for _, plans := range []int{1, choose.MaxPlans} {
		large := &pb.SavedScope{}
		for i := range meter.MaxEndpoints {
			endpoint := fmt.Sprintf("%0*d", meter.MaxName, i)
			large.Signals = append(large.Signals, &pb.SavedSignal{Endpoint: endpoint, Count: 100, Mean: -3, Variance: 1, Seconds: 1})
			for p := range plans {
				large.Cuts = append(large.Cuts, &pb.SavedCut{
					Plan: fmt.Sprintf("%0*d", meter.MaxName, p), Endpoint: endpoint, Evidence: endpoint, Limit: 1, Harmful: 4, Whole: 8, Strikes: 1, RestS: 20,
				})
			}
		}
		r, next := newRig(t), &harm{}
		former := &harm{scope: governor.NewCell(harmLag), trial: r.newTrial("")}
		former.scope.Restore(large)
		if r.hearBaselines(next, &pb.ClientReport{Saved: r.save(former)}); len(next.scope.Cuts()) != len(large.Cuts) {
			t.Errorf("%d of %d cuts were handed over", len(next.scope.Cuts()), len(large.Cuts))
		}
	}
}

func TestACutFollowsItsPlanToClientsOfAnotherService(t *testing.T) {
	r := newRig(t)
	saved, _ := proto.Marshal(&pb.SavedCell{Name: r.cfg.Name, Scope: &pb.SavedScope{Cuts: []*pb.SavedCut{
		{Plan: "deep", Endpoint: "home", RestS: 20}, {Plan: "stays", Endpoint: "home", RestS: 20},
	}}})
	r.FromClient(r.time, r.client, &pb.FromClient{Report: &pb.ClientReport{Saved: saved}})
	r.wait(time.Second)
	r.Leave(r.time, r.client)
	r.client = r.Join(r.time, r.client.Link, "feed")
	if cuts := r.serve(time.Second, 40*ms, replica1, governor.Hosts{}).Cuts; len(cuts) != 1 || cuts[0].Plan != "deep" {
		t.Errorf("the cuts are %v", cuts)
	}
}

// cutRig has a cut on the first version of a plan, and has told of it.
func cutRig(t *testing.T) *rig {
	r := newRig(t)
	saved, _ := proto.Marshal(&pb.SavedCell{Name: r.cfg.Name, Scope: &pb.SavedScope{Cuts: []*pb.SavedCut{
		{Plan: "deep", Endpoint: "home", Limit: 1, Harmful: 4, Whole: 8, Strikes: 2, RestS: 20},
	}}})
	r.FromClient(r.time, r.client, &pb.FromClient{Report: &pb.ClientReport{Saved: saved}})
	r.cutsWith("@1")
	return r
}

// cutsWith reports one attempt of a version, and returns the cuts that follow.
func (r *rig) cutsWith(version string) []*pb.CutStatus {
	home := &pb.EndpointReport{Name: "home", Plans: []*pb.PlanCount{{Plan: "deep", Attempts: 1, Version: version}}}
	r.FromClient(r.time, r.client, &pb.FromClient{Report: &pb.ClientReport{ClientSeconds: 1, Requests: 1, Endpoints: []*pb.EndpointReport{home}}})
	r.wait(time.Second)
	return r.client.harm.terms.GetCuts()
}

func TestANewDispatcherWithNewClientsGetsItsCutsFromTheLeader(t *testing.T) {
	kept := cutRig(t).cutsWith("@1")
	for _, sameCell := range []bool{true, false} {
		r, client := newRig(t), meter.NewClient(1)
		if !sameCell {
			r.cfg.Name = "another"
		}
		client.Observe(&choose.Input{Endpoint: "home"}, choose.Decision{Terms: choose.Compile(&pb.Terms{CellCuts: kept})}, 30*ms, choose.LowValue, 0)
		r.FromClient(r.time, r.client, client.ForDispatcher(r.time))
		if cuts := r.cutsWith("@1"); (len(cuts) == 1) != sameCell || sameCell && cuts[0].Lasting.GetStrikes() != 2 {
			t.Errorf("the same cell: %v; its cuts: %v", sameCell, cuts)
		}
	}
}

func TestARollbackBringsBackACellsCuts(t *testing.T) {
	r := cutRig(t)
	if cuts := r.cutsWith("@2"); len(cuts) != 0 {
		t.Errorf("a new version has the cuts %v", cuts)
	}
	if cuts := r.cutsWith("@1"); len(cuts) != 1 {
		t.Errorf("the first version now has the cuts %v", cuts)
	}
}
