package uplift

import (
	"slices"
	"time"
	"unicode/utf8"

	ebbv1 "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// Guardrails judges the cells of some plans, given the loss per delivered reply that each is allowed, by its name's key.
// It returns only the verdicts that are clear, and leaves their Outcome empty.
func (e *Estimator) Guardrails(tolerated map[string]float64) (verdicts []*ebbv1.GuardrailVerdict) {
	var cells []Cell
	segments := map[Cell]int{}
	for cell := range e.watches {
		if _, guarded := tolerated[cell.Plan]; guarded && utf8.ValidString(cell.Segment) {
			cells = append(cells, cell)
			segments[cell.plan()]++
		}
	}
	slices.SortFunc(cells, Cell.compare)
	for _, cell := range cells {
		w, loss := e.watches[cell], tolerated[cell.Plan]
		broken, kept := w.Cohorts.guard(e.now, loss, w.outcomes(e.curveOf(cell).OutcomeSpan.usual()), segments[cell.plan()])
		if broken || kept {
			verdicts = append(verdicts, &ebbv1.GuardrailVerdict{
				Segment: w.Name.Segment, Plan: w.Name.Plan, Version: w.Name.Version, ToleratedLoss: loss, Broken: broken, Kept: kept,
			})
		}
	}
	return verdicts
}

// guard credits each delivered reply with the tolerated loss, and tests for harm and for its opposite.
// If different times prove both, the later one stands.
func (c *cohorts) guard(now time.Duration, tolerated float64, usual extremes, segments int) (broken, kept bool) {
	credited, mirrored := c.clone(), c.clone()
	for i := range c.List {
		s := &credited.List[i].Score
		s.Effect[0] += tolerated * s.Reach
		mirrored.List[i].Score.Effect = s.Effect.times(-1)
		for class, a := range c.List[i].Arrived {
			mirrored.List[i].Arrived[class] = amounts{a[untreatedLoss], a[treatedLoss], a[untreatedGain], a[treatedGain]}
		}
	}
	for window := now; window >= stretch; window /= 2 {
		broken = credited.judge(now, now-window, usual, segments).proven
		if kept = mirrored.judge(now, now-window, usual, segments).proven; !broken || !kept {
			return broken, kept
		}
	}
	return false, false
}
