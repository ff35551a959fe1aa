package leader

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/directory"
	"github.com/lanternfeed/ebb/internal/wire/peerwire"
	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// maxTerms is what a grant has room for, beside a view and the group that fills that.
// The limits on a configuration keep all but the shards under it.
const maxTerms = peerwire.MaxFrame - directory.ViewBytes - 32<<10

// MaxSave is the most bytes in a state from TakeSave.
const MaxSave = 2<<20 - 1<<10

// fit leaves out the shards that a grant has no room for.
func fit(t *ebbv1.Terms) (fitted *ebbv1.Terms, leftOut int) {
	return dropShards(t, proto.Size(t)-maxTerms)
}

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
		shrink(each.State, func() *ebbv1.Terms { fitted, _ := dropShards(each.State.Terms, over); return fitted })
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

// dropShards frees over bytes if it can. First go the zones' own prices, which leaves their means, and then features.
// Last go shards, from the pools that have the most. That closes those shards.
func dropShards(t *ebbv1.Terms, over int) (fitted *ebbv1.Terms, leftOut int) {
	if over <= 0 {
		return t, 0
	}
	if t = proto.CloneOf(t); len(t.GetZones()) > 0 {
		over, t.Zones = over-proto.Size(&ebbv1.Terms{Zones: t.Zones}), nil
	}
	if over > 0 && len(t.GetFeatures()) > 0 {
		over, t.Features = over-proto.Size(&ebbv1.Terms{Features: t.Features}), nil
	}
	for ; over > 0 && len(t.GetPools()) > 0; leftOut++ {
		p := slices.MaxFunc(t.Pools, func(a, b *ebbv1.PoolTerms) int { return len(a.Shards) - len(b.Shards) })
		last := len(p.Shards) - 1
		if last < 0 {
			break
		}
		over, p.Shards = over-proto.Size(&ebbv1.PoolTerms{Shards: p.Shards[last:]}), p.Shards[:last]
	}
	return t, leftOut
}
