package policy

import (
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// guard withdraws the plans that break a guardrail. One returns once it is shown to keep that
// guardrail, or the operator removes or loosens it. guard reports whether anything changed.
func (w withdrawals) guard(cfg *config.Config, verdicts []*pb.GuardrailVerdict) (changed bool) {
	// holds says whether a plan may now lose no more of an outcome than a given amount.
	holds := func(plan, outcome string, loss float64) bool {
		p, _ := cfg.Plan(plan)
		return slices.ContainsFunc(p.Guardrails, func(g config.Guardrail) bool { return g.Outcome == outcome && g.ToleratedLoss <= loss })
	}
	for key, s := range w {
		if _, configured := cfg.Plan(s.Plan); s.Guardrail != "" && configured && !holds(s.Plan, s.Guardrail, s.ToleratedLoss) {
			delete(w, key)
			changed = true
		}
	}
	for _, v := range verdicts {
		if v.Kept && w[keyOf(v)].GetGuardrail() == v.Outcome {
			delete(w, keyOf(v))
			changed = true
		}
	}
	for _, v := range verdicts {
		if v.Broken && w[keyOf(v)].GetGuardrail() == "" && holds(v.Plan, v.Outcome, v.ToleratedLoss) {
			w[keyOf(v)] = &pb.SavedWithdrawal{Segment: v.Segment, Plan: v.Plan, Version: v.Version, Guardrail: v.Outcome, ToleratedLoss: v.ToleratedLoss}
			changed = true
		}
	}
	return changed
}

// guardrailNotes words the withdrawals that guardrails have caused.
func (w withdrawals) guardrailNotes(plans []*plan) (notes []string) {
	configured, _ := w.list(plans)
	for _, s := range configured {
		if s.Guardrail != "" {
			notes = append(notes, fmt.Sprintf("%s is withdrawn from segment %q by its guardrail: it made %s worse by over %g for each enhanced reply.",
				s.Plan, s.Segment, s.Guardrail, s.ToleratedLoss))
		}
	}
	return notes
}
