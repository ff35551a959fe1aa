package statusview

import (
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// segmentsNamed bounds those in one note.
const segmentsNamed = 5

func withdrawals(p *pb.PolicyStatus) (notes []Note) {
	for _, plan := range p.GetPlans() {
		from := plan.GetWithdrawnFrom()
		if len(from) == 0 {
			continue
		}
		where := fmt.Sprintf(" from the segments %q", from[:min(len(from), segmentsNamed)])
		if withdrawnEverywhere(plan) {
			where = ""
		} else if len(from) > segmentsNamed {
			where += fmt.Sprintf(" and %d more", len(from)-segmentsNamed)
		}
		notes = append(notes, Note{Bad, fmt.Sprintf("The plan %s is WITHDRAWN%s: it was measured to make outcomes worse. See `ebb value`. A new version starts afresh.", Printable(plan.GetName()), where)})
	}
	return notes
}

func withdrawnEverywhere(plan *pb.PlanStatus) bool {
	return len(plan.GetSegments()) > 0 && !slices.ContainsFunc(plan.GetSegments(), func(s *pb.SegmentStatus) bool { return !slices.Contains(plan.GetWithdrawnFrom(), s.GetName()) })
}

func modeAndWithdrawal(plan *pb.PlanStatus) string {
	switch {
	case len(plan.GetWithdrawnFrom()) == 0:
		return Mode(plan.GetMode())
	case withdrawnEverywhere(plan):
		return "withdrawn"
	}
	return Mode(plan.GetMode()) + ", partly withdrawn"
}

// refusals has a note if most of the requests that want a plan go without.
func refusals(p *pb.PolicyStatus) []Note {
	share := func(reasons ...choose.Reason) (sum float64) {
		for _, r := range reasons {
			sum += p.GetReasons()[r.String()]
		}
		return sum
	}
	lost := share(choose.Refused, choose.ShardBusy, choose.NoCapacity, choose.NoDispatcher, choose.Capped, choose.StoreBusy, choose.Late, choose.Failed)
	got := share(choose.Enhanced, choose.Dark)
	if lost <= got || lost < notableTrouble {
		return nil
	}
	return []Note{{Warn, fmt.Sprintf("Of the requests that want a plan, %s are refused, late or failed. `ebb explain --plan NAME` says why.", Percent(lost/(lost+got)))}}
}
