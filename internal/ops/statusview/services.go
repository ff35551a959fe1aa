package statusview

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func services(s *pb.ClusterStatus) Table {
	t := Table{Title: "Services", Columns: []string{"service", "clients", "requests", "enhanced", "plans", "part of shared pools"}}
	for _, each := range s.GetServices() {
		if len(each.GetPlans()) == 0 && each.GetClients() == 0 {
			continue
		}
		var portions []string
		for _, pool := range slices.Sorted(maps.Keys(each.GetPortions())) {
			portions = append(portions, pool+" "+Percent(each.GetPortions()[pool]))
		}
		t.add(cmp.Or(each.GetName(), "(default)"), fmt.Sprintf("%.0f", each.GetClients()), rate(each.GetRequestsPerS()), Percent(each.GetCoverage()),
			strings.Join(each.GetPlans(), ", "), strings.Join(portions, ", "))
	}
	return t
}

// scopes notes the stops and limits on single plans and zones, and clients that can be offered no plan.
func scopes(s *pb.ClusterStatus) (notes []Note) {
	for _, c := range s.GetControls().GetScoped() {
		notes = append(notes, Note{Idle, InForce(c)})
	}
	if all := s.GetServices(); len(all) > 0 && len(all[0].GetPlans()) == 0 && all[0].GetRequestsPerS() > 0 {
		notes = append(notes, Note{Idle, fmt.Sprintf("Clients with %s requests belong to no service that has plans. Set EBB_SERVICE on them.", rate(all[0].GetRequestsPerS()))})
	}
	return notes
}

// Scope words the plan or zone of a change, such as "plan deep". With "--" before it, it is the flag that names it.
func Scope(c *pb.LoggedChange) string {
	if c.GetPlan() != "" {
		return "plan " + Printable(c.GetPlan())
	}
	return "zone " + Printable(c.GetZone())
}

// InForce words a stop or limit on one plan or zone, and how to lift it.
func InForce(c *pb.LoggedChange) string {
	if c.GetKind() == pb.ChangeKind_CHANGE_KIND_SCOPED_STOP {
		return fmt.Sprintf("The %[1]s was stopped by %[2]q at %[3]s: %[4]q. `ebb resume --%[1]s` ends the stop.", Scope(c), c.GetWho(), When(c), c.GetWhy())
	}
	return fmt.Sprintf("The %[1]s is limited to %[2]s of spare capacity. `ebb limit 100%% --%[1]s` lifts the limit.", Scope(c), Percent(c.GetLimit()))
}
