package services

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// save joins the services' latest states. The withdrawals are kept together, since they belong to plans and not to services.
func (a *All) save() *pb.PolicyState {
	first := cmp.Or(a.list[0].saved, &pb.PolicyState{})
	all := proto.CloneOf(first)
	all.Services, all.Withdrawals = nil, a.Inherit(nil)
	for _, s := range a.list[1:] {
		if s.saved != nil {
			if len(s.saved.Withdrawals) > 0 {
				s.saved = proto.CloneOf(s.saved)
				s.saved.Withdrawals = nil
			}
			all.Services = append(all.Services, &pb.SavedService{Name: s.name, State: s.saved})
		}
	}
	return all
}

// Inherit adds the withdrawals of a cluster that is being imported, and returns all that a save should now hold.
func (a *All) Inherit(withdrawn []*pb.SavedWithdrawal) (all []*pb.SavedWithdrawal) {
	a.handOut(policy.Belongings{Withdrawals: withdrawn})
	for _, s := range a.list[1:] {
		all = append(all, s.Inherit(nil)...)
	}
	return append(all, a.list[0].Inherit(nil)...) // Those of plans that are gone come last, and are dropped first.
}

// InheritCosts is [policy.Brain.InheritCosts] for every service. It returns a state that holds them, or nil while some service has none to save.
func (a *All) InheritCosts(costs []*pb.PlanCost, own uint64) *pb.PolicyState {
	sorted := byOwner(a, costs, (*pb.PlanCost).GetName)
	for _, s := range a.list {
		if s.saved.GetTerms() == nil {
			return nil
		}
		s.saved = proto.CloneOf(s.saved)
		s.saved.Plans = s.InheritCosts(sorted[s], own)
	}
	return a.save()
}
