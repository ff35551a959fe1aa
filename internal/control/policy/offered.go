package policy

import (
	"slices"
	"unique"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Every step weighs every sampled offer again. Offers therefore share their names and their lists of
// plans, since with many services, each offer's own copies would be out of the processor's cache.

func shared(name string) string { return unique.Make(name).Value() }

// offeredPlans is the plans that some offers can run. It is never changed.
type offeredPlans struct {
	names []string
	has   func(plan string) bool
}

// next returns p itself if an offer has the same plans.
func (p offeredPlans) next(plans []*pb.OfferedPlan) offeredPlans {
	if p.has != nil && slices.EqualFunc(p.names, plans, func(name string, plan *pb.OfferedPlan) bool { return name == plan.Name }) {
		return p
	}
	var names []string
	for _, plan := range plans {
		names = append(names, shared(plan.Name))
	}
	return offeredPlans{names, func(plan string) bool { return slices.Contains(names, plan) }}
}
