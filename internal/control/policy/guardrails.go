package policy

import (
	"fmt"
	"slices"

	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// guard withdraws the plans that break a guardrail. One returns once it is shown to keep each
// that it broke, or the operator removes or loosens them. guard reports whether anything changed.
func (w withdrawals) guard(cfg *config.Config, verdicts []*pb.GuardrailVerdict) (changed bool) {
	// holds says whether a plan may now lose no more of an outcome than a given amount.
	holds := func(plan, outcome string, loss float64) bool {
		p, _ := cfg.Plan(plan)
		return slices.ContainsFunc(p.Guardrails, func(g config.Guardrail) bool { return g.Outcome == outcome && g.ToleratedLoss <= loss })
	}
	for _, s := range w {
		if p, configured := cfg.Plan(s.Plan); configured && p.Version == s.Version { // A rollback would bring back its own guardrails.
			changed = w.endGuardrails(s, func(g *pb.BrokenGuardrail) bool { return !holds(s.Plan, g.Outcome, g.ToleratedLoss) }) || changed
		}
	}
	for _, v := range verdicts {
		if w.followClock(v); !v.Broken {
			changed = w.endGuardrails(v, func(g *pb.BrokenGuardrail) bool { return clears(v, g) }) || changed
		} else if holds(v.Plan, v.Outcome, v.ToleratedLoss) {
			broken := &pb.BrokenGuardrail{Outcome: v.Outcome, ToleratedLoss: v.ToleratedLoss, Provisional: v.Provisional, ToSeconds: v.ToSeconds}
			changed = w.breakGuardrail(v, broken) || changed
		}
	}
	return changed
}

// clears reports whether a verdict ends a broken guardrail. Only requests from after the withdrawal can show that
// it is kept.
func clears(v *pb.GuardrailVerdict, g *pb.BrokenGuardrail) bool {
	return v.Outcome == g.Outcome && (v.Kept && v.ToleratedLoss <= g.ToleratedLoss && v.FromSeconds >= g.ToSeconds || v.Uneven && g.Provisional)
}

// followClock moves back a withdrawal that lies in the ledger's future, as after the ledger was replaced.
func (w withdrawals) followClock(v *pb.GuardrailVerdict) {
	all := slices.Clone(w[keyOf(v)].GetGuardrails())
	for i, g := range all {
		if g.Outcome == v.Outcome && g.ToSeconds > v.ToSeconds {
			all[i] = &pb.BrokenGuardrail{Outcome: g.Outcome, ToleratedLoss: g.ToleratedLoss, Provisional: g.Provisional, ToSeconds: v.ToSeconds}
			w.setGuardrails(v, all)
		}
	}
}

// breakGuardrail adds a guardrail to a plan's withdrawal, or makes a provisional one final.
func (w withdrawals) breakGuardrail(of keyed, broken *pb.BrokenGuardrail) (changed bool) {
	all := slices.Clone(w[keyOf(of)].GetGuardrails())
	switch i := slices.IndexFunc(all, func(g *pb.BrokenGuardrail) bool { return g.Outcome == broken.Outcome }); {
	case i < 0:
		all = append(all, broken)
	case all[i].Provisional && !broken.Provisional:
		all[i] = broken
	default:
		return false
	}
	w.setGuardrails(of, all)
	return true
}

func (w withdrawals) endGuardrails(of keyed, ends func(*pb.BrokenGuardrail) bool) (changed bool) {
	all := w[keyOf(of)].GetGuardrails()
	if changed = slices.ContainsFunc(all, ends); changed {
		w.setGuardrails(of, slices.DeleteFunc(slices.Clone(all), ends))
	}
	return changed
}

// setGuardrails leaves a withdrawal for harm as it is.
func (w withdrawals) setGuardrails(of keyed, broken []*pb.BrokenGuardrail) {
	was := w[keyOf(of)]
	harmless := was == nil || was.OnlyGuardrails
	if harmless && len(broken) == 0 {
		delete(w, keyOf(of))
		return
	}
	w[keyOf(of)] = &pb.SavedWithdrawal{
		Segment: of.GetSegment(), Plan: of.GetPlan(), Version: of.GetVersion(),
		Provisional: was.GetProvisional(), Guardrails: broken, OnlyGuardrails: harmless,
	}
}

// guardrailNotes words the withdrawals that guardrails have caused.
func (w withdrawals) guardrailNotes(plans []*plan) (notes []string) {
	configured, _ := w.list(plans)
	for _, s := range configured {
		for _, g := range s.Guardrails {
			notes = append(notes, fmt.Sprintf("%s is withdrawn from segment %q by its guardrail: it made %s worse by over %g for each enhanced reply.",
				s.Plan, s.Segment, g.Outcome, g.ToleratedLoss))
		}
	}
	return notes
}
