package services

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/control/policy"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// mostValues, each of one plan in one segment, take about half of a save.
const mostValues = 16384

// values counts those in all services' terms.
func (a *All) values() (n int) {
	for _, s := range a.list {
		n += max(len(s.out.Terms.GetSegments()), len(s.saved.GetTerms().GetSegments())) * len(s.config.Plans)
	}
	return n
}

// save joins the services' latest states, each with its plans' belongings as they are now. So a plan that has just moved is in exactly one.
// The withdrawals are kept together, where they outlast a state that there is no room for.
func (a *All) save() *pb.PolicyState {
	var named []*pb.SavedService
	var withdrawn []*pb.SavedWithdrawal
	tooMany := a.values() > mostValues
	for _, s := range a.list[1:] {
		state := policy.WithBelongings(s.saved, s.held())
		if tooMany {
			state.Terms.Segments = s.withoutOrdinary(state.Terms.Segments)
		}
		withdrawn, state.Withdrawals = append(withdrawn, state.Withdrawals...), nil
		named = append(named, &pb.SavedService{Name: s.name, State: state})
	}
	all := policy.WithBelongings(a.list[0].saved, a.list[0].held())
	// Those of plans that are gone come last, and are dropped first.
	all.Services, all.Withdrawals, all.ListsWithdrawals = named, append(withdrawn, all.Withdrawals...), true
	return all
}

// withoutOrdinary keeps the segment "" and those with a max_coverage. For its first seconds a successor then decides the
// others as "", and has their values again from the ledger. Withdrawals are listed apart, and bind "" meanwhile.
func (s *service) withoutOrdinary(segments []*pb.SegmentTerms) []*pb.SegmentTerms {
	return slices.DeleteFunc(slices.Clone(segments), func(t *pb.SegmentTerms) bool { return t.Name != "" && s.config.MaxCoverage(t.Name) == 1 })
}

// held returns the service's belongings. If it is busy, they are no older than its last save or lasting cut.
func (s *service) held() *pb.Belongings {
	if !s.busy {
		s.belongings = s.Belongings()
	}
	return s.belongings
}

// statesIn splits a save, which may be nil, by service.
func statesIn(saved *pb.PolicyState) map[string]*pb.PolicyState {
	states := map[string]*pb.PolicyState{"": saved}
	for _, each := range saved.GetServices() {
		states[each.Name] = policy.Shallow(each.State)
		states[each.Name].ListsWithdrawals = true // None is dropped from a save that still has a named service.
	}
	return states
}

// Bequeath returns each service's belongings in a save, but for the withdrawals, which are listed beside them.
func Bequeath(saved *pb.PolicyState) (all []*pb.Belongings) {
	states := statesIn(saved)
	for _, name := range slices.Sorted(maps.Keys(states)) {
		if held := policy.BelongingsIn(states[name]); len(held.Plans) > 0 {
			held.Withdrawals, all = nil, append(all, held)
		}
	}
	return all
}

// Inherit takes what the plans of another cluster have learned and cost, and returns a save that holds it. The origin own is this cluster's.
func (a *All) Inherit(now mono.Time, from *pb.InheritRequest, own uint64) *pb.PolicyState {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.halt(now)
	for s, costs := range byOwner(a, from.Costs, (*pb.PlanCost).GetName) {
		s.InheritCosts(costs, own)
	}
	a.estimates = acquittingNone(a.estimates)
	a.tellEstimates(now)
	for _, held := range append([]*pb.Belongings{{Withdrawals: from.Withdrawals}}, from.Belongings...) {
		for s, part := range policy.Divide(held, a.owner) {
			s.Merge(now, part)
			s.hurried = true
		}
		a.restoreAcross(func(plan string) bool {
			return slices.ContainsFunc(held.Governor.GetCuts(), func(c *pb.SavedCut) bool { return c.Plan == plan })
		})
	}
	return a.save()
}

// acquittingNone returns a copy of estimates that ends no withdrawal. Those that an import brings may be newer than their records.
func acquittingNone(e *pb.Estimates) *pb.Estimates {
	e = proto.CloneOf(e)
	for _, one := range e.GetEstimates() {
		one.Unproven, one.HelpsAnyway = true, false
	}
	for _, v := range e.GetGuardrails() {
		v.Kept = false
	}
	return e
}
