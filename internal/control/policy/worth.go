package policy

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/lanternfeed/ebb/internal/control/market"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// writeWorths turns the plans' values into the operator's currency. A plan that
// states no worth takes the geometric mean of those that do, or else 1.
func (b *Brain) writeWorths(t *pb.Terms) {
	var logs, stated float64
	for _, p := range b.plans {
		if p.Worth > 0 {
			logs, stated = logs+math.Log(p.Worth), stated+1
		}
	}
	for i, p := range b.plans {
		market.ScaleValues(t, i, cmp.Or(p.Worth, math.Exp(ratio(logs, stated))))
	}
}

func lacksWorth(p *plan) bool { return p.Mode >= pb.PlanMode_PLAN_MODE_DARK && p.Worth == 0 }

// valued reports whether every plan that runs states its worth, so that values can be compared with costs and with each other.
func (b *Brain) valued() bool { return !slices.ContainsFunc(b.plans, lacksWorth) }

// missingWorths points out the plans that state no worth, where other settings need one.
func (b *Brain) missingWorths() (notes []string) {
	if b.cfg.CrossZoneCostPerGB == 0 && !slices.ContainsFunc(b.plans, func(p *plan) bool { return p.Worth > 0 }) {
		return nil
	}
	for _, p := range b.plans {
		if lacksWorth(p) {
			notes = append(notes, fmt.Sprintf("The plan %s states no worth, so its value can only be guessed at when it is compared with a cost.", p.Name))
		}
	}
	return notes
}
