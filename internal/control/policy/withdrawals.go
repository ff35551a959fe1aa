package policy

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/ops/config"
	"github.com/lanternfeed/ebb/internal/value/uplift"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// withdrawals are the plans that were measured to do harm. One ends only on evidence: an estimate
// that is missing, wide or withheld changes nothing. The entries are never changed, since saves share them.
type withdrawals map[valueKey]*pb.SavedWithdrawal

// enter takes an estimate that shows harm, and reports whether it withdrew a plan.
func (w withdrawals) enter(e *pb.Estimate, provisional bool) (withdrew bool) {
	was := w[keyOf(e)]
	if was != nil && !was.OnlyGuardrails && (!was.Provisional || provisional) {
		return false
	}
	w[keyOf(e)] = &pb.SavedWithdrawal{Segment: e.Segment, Plan: e.Plan, Version: e.Version, Provisional: provisional, Guardrails: was.GetGuardrails()}
	return was == nil
}

// merge adds the grounds of a withdrawal that was made elsewhere.
func (w withdrawals) merge(other *pb.SavedWithdrawal) {
	if w[keyOf(other)] == nil {
		w[keyOf(other)] = other
		return
	}
	if !other.OnlyGuardrails {
		w.enter(&pb.Estimate{Segment: other.Segment, Plan: other.Plan, Version: other.Version}, other.Provisional)
	}
	for _, g := range other.Guardrails {
		w.breakGuardrail(other, g)
	}
}

// review ends a withdrawal if the plan is shown to help, or if the harm was never seen but through
// outcomes that have turned out to be lopsided.
func (w withdrawals) review(e *pb.Estimate, bias pb.Bias) {
	was := w[keyOf(e)]
	helps := bias == pb.Bias_BIAS_NONE && e.Low > 0 && !e.Unproven || e.HelpsAnyway
	if helps || bias == pb.Bias_BIAS_UNEVEN && was.GetProvisional() {
		delete(w, keyOf(e))
		w.setGuardrails(e, was.GetGuardrails()) // No gain outweighs those.
	}
}

// list gives the withdrawals in a fixed order, those of the configured versions first.
func (w withdrawals) list(plans []*plan) (configured, others []*pb.SavedWithdrawal) {
	for _, key := range slices.SortedFunc(maps.Keys(w), func(a, b valueKey) int {
		return cmp.Or(cmp.Compare(a.segment, b.segment), cmp.Compare(a.plan, b.plan), cmp.Compare(a.version, b.version))
	}) {
		if slices.ContainsFunc(plans, func(p *plan) bool { return p.is(key.plan, key.version) }) {
			configured = append(configured, w[key])
		} else {
			others = append(others, w[key])
		}
	}
	return configured, others
}

// segments names those that must have terms of their own, with traffic or without. Under the terms
// of the segment "", their requests would get the plan.
func (w withdrawals) segments(plans []*plan) (names []string) {
	configured, _ := w.list(plans)
	for _, s := range configured {
		names = append(names, s.Segment)
	}
	return slices.CompactFunc(names, spelling.Same)
}

// bind keeps each withdrawn plan from its segment, or from the segment "" if the terms lack that one.
func (w withdrawals) bind(t *pb.Terms) {
	if len(w) == 0 {
		return
	}
	listed := map[string]*pb.SegmentTerms{}
	for _, s := range t.Segments {
		listed[spelling.Key(s.Name)] = s
	}
	for i, p := range t.Plans {
		own := keyFor("", p.Name, p.Version)
		for key := range w {
			if key.plan != own.plan || key.version != own.version {
				continue
			}
			if worths := cmp.Or(listed[key.segment], listed[""]).GetPlans(); i < len(worths) {
				worths[i].Ceiling = 0
			}
		}
	}
}

// handDownWithdrawals gives those of the segment "" to each segment that is about to leave it for terms
// of its own. The harm may have been measured on that segment's requests.
func (b *Brain) handDownWithdrawals() {
	w := b.values.withdrawn
	if !b.traffic.crowded || len(w) == 0 || b.out.Terms == nil {
		return
	}
	had := map[string]bool{}
	for _, s := range b.out.Terms.Segments {
		had[spelling.Key(s.Name)] = true
	}
	for _, name := range b.traffic.segmentNames(b.cfg.Segments, nil) {
		if had[spelling.Key(name)] {
			continue
		}
		for _, p := range b.plans {
			shared, own := w[keyFor("", p.Name, p.Version)], &pb.Estimate{Segment: name, Plan: p.Name, Version: p.Version}
			if shared != nil && !shared.OnlyGuardrails {
				w.enter(own, shared.Provisional)
			}
			for _, g := range shared.GetGuardrails() {
				w.breakGuardrail(own, g)
			}
		}
	}
}

// maxWithdrawnSegments bounds the segments that have terms only because a plan is withdrawn there.
const maxWithdrawnSegments = 2 * config.MaxSegments

// save also forgets what is past the bound on memory.
func (w withdrawals) save(plans []*plan) []*pb.SavedWithdrawal {
	all := slices.Concat(w.list(plans))
	kept := min(len(all), uplift.MaxCells)
	for _, s := range all[kept:] {
		delete(w, keyOf(s))
	}
	return all[:kept]
}
