package leader

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/services"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// MaxSave is the most bytes in a state from TakeSave.
const MaxSave = 2<<20 - 1<<10

// fitSave keeps a state storable, since new gates and freed slices of caps wait for that. First go shards and features' weights: a successor
// has both again within seconds. Then go named services' terms, the cuts that are kept for cells and rollbacks, and named services' whole states,
// which costs those a cold start. Then go the last withdrawals, which it has to learn from the ledger again.
func fitSave(s *ebbv1.PolicyState) {
	over := proto.Size(s) - MaxSave
	shrink := func(state *ebbv1.PolicyState, to func() *ebbv1.Terms) {
		if before := proto.Size(state.Terms); over > 0 && before > 0 {
			layouts := state.Terms.Features // The ledger's weights are of no use without them.
			for _, f := range layouts {
				f.Model = &ebbv1.FeatureModel{Layout: f.Model.GetLayout(), Cuts: f.Model.GetCuts()}
			}
			state.Terms.Features = nil
			state.Terms = to()
			state.Terms.Features = layouts
			over -= before - proto.Size(state.Terms)
		}
	}
	all := append([]*ebbv1.SavedService{{State: s}}, s.Services...)
	for _, each := range all {
		shrink(each.State, func() *ebbv1.Terms { fitted, _ := services.Shrink(each.State.Terms, over); return fitted })
	}
	for _, each := range s.Services {
		shrink(each.State, func() *ebbv1.Terms { return &ebbv1.Terms{} })
	}
	for _, each := range all {
		for _, p := range slices.Backward(each.State.GetPlans()) {
			if over > 0 {
				over, p.CellCuts, p.Cuts = over-proto.Size(&ebbv1.SavedPlan{CellCuts: p.CellCuts, Cuts: p.Cuts}), nil, nil
			}
		}
	}
	for over > 0 && len(s.Services) > 0 {
		last := len(s.Services) - 1
		over, s.Services = over-proto.Size(s.Services[last]), s.Services[:last]
	}
	for over > 0 && len(s.Withdrawals) > 0 {
		last := len(s.Withdrawals) - 1
		over, s.Withdrawals = over-proto.Size(&ebbv1.PolicyState{Withdrawals: s.Withdrawals[last:]}), s.Withdrawals[:last]
		s.ListsWithdrawals = false
	}
}
