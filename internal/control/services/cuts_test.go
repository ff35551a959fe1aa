package services

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const cutServices = `
pools: {model: {kind: opportunistic}}
plans:
  a: {service: a, version: one, uses: {model: 20ms}, mode: live}
  b: {service: b, uses: {model: 20ms}, mode: live}
`

// upheavals are the changes that must lift no cut of the plan a.
var upheavals = map[string]func(*testing.T, *world){
	"failover": func(_ *testing.T, w *world) { w.all = New(w.now, w.settings, w.all.save(), 2) },
	"import": func(_ *testing.T, w *world) {
		saved := w.all.save()
		w.all = New(w.now, w.settings, nil, 2)
		w.all.Inherit(w.now, &pb.InheritRequest{Costs: policy.Costs(saved, 1), Belongings: Bequeath(saved)}, 2)
	},
	"move": func(_ *testing.T, w *world) { w.apply(strings.Replace(cutServices, "service: a", "service: c", 1)) },
	"rollback": func(t *testing.T, w *world) {
		w.apply(strings.Replace(cutServices, "version: one", "version: two", 1))
		if terms := w.termsOfA(); len(terms.Cuts)+len(terms.CellCuts) > 0 {
			t.Errorf("a new version has the cuts %v and %v", terms.Cuts, terms.CellCuts)
		}
		w.all = New(w.now, w.settings, w.all.save(), 2)
		w.apply(cutServices)
	},
}

func (w *world) termsOfA() *pb.Terms {
	w.run(time.Second)
	return w.all.owner("a").out.Terms
}

func TestTheLeaderKeepsTheCutsThatCellsHaveMade(t *testing.T) {
	for name, change := range upheavals {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, cutServices)
			w.setClock()
			cut := &pb.CutStatus{Plan: "a", Version: "@one", Cell: "x", Endpoint: "home", State: "resting", NextTryS: 20, Local: true, Lasting: &pb.SavedCut{Limit: 3, RestS: 20}}
			w.all.owner("a").Report(w.now, &pb.Report{Clients: &pb.ClientReport{ClientSeconds: 1, Requests: 1, Cuts: []*pb.CutStatus{cut}}})
			w.run(time.Second)
			change(t, w)
			if terms := w.termsOfA(); len(terms.Cuts) > 0 || len(terms.CellCuts) != 1 || !proto.Equal(terms.CellCuts[0], cut) {
				t.Errorf("all cells have the cuts %v, and single ones %v", terms.Cuts, terms.CellCuts)
			}
		})
	}
}

func TestACutForAnotherServiceIsKeptWithItsVictim(t *testing.T) {
	for name, change := range upheavals {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, cutServices)
			cut := &pb.SavedCut{Plan: "a", Endpoint: "home", RestS: 20, Strikes: 2, Victim: "b/cart"}
			w.all.across.Restore("a", []*pb.SavedCut{cut})
			w.all.hold(false)
			change(t, w)
			if terms := w.termsOfA(); len(terms.Cuts) != 1 {
				t.Errorf("the cuts are %v", terms.Cuts)
			}
			all := w.all.across.Held()[w.all.owner("a").name].Lasting
			if len(all) != 1 || all[0].Victim != cut.Victim || all[0].Strikes != cut.Strikes {
				t.Errorf("the cuts across services are %v", all)
			}
		})
	}
}

func TestASuccessorsFirstTermsHaveACellsCutThatIsNewerThanTheSavedTerms(t *testing.T) {
	w := newWorld(t, cutServices, "a")
	w.setClock()
	w.tenants[0].rate = 300
	w.run(15 * time.Second)
	cut := &pb.CutStatus{Plan: "a", Cell: "x", Endpoint: "home", Lasting: &pb.SavedCut{RestS: 20}}
	w.all.owner("a").Merge(w.now, &pb.Belongings{Plans: []*pb.SavedPlan{{Name: "a", Version: "one", CellCuts: []*pb.CutStatus{cut}}}})
	w.failOver()
	w.all.Advance(w.now)
	if cuts := w.all.owner("a").out.Terms.CellCuts; len(cuts) != 1 {
		t.Errorf("the cells' cuts are %v", cuts)
	}
}
