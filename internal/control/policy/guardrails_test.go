package policy

import (
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/ops/config"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestOnlyItsGuardrailBringsAPlanBack(t *testing.T) {
	slowtest.Sweep(t)
	guarded := func(loss string) string {
		return strings.Replace(twoModels, "live", "live, guardrails: {hides: {tolerated_loss: "+loss+"}}", 1) + "measure: {outcomes: {hides: {missing: zero, better: lower}}}\n"
	}
	judge := func(w *world, broken bool) {
		verdict := &pb.GuardrailVerdict{Segment: "rich", Plan: "big", Outcome: "hides", ToleratedLoss: 0.1, Broken: broken, Kept: !broken}
		w.brain.Estimates(w.now, &pb.Estimates{Estimates: []*pb.Estimate{bigIn("rich", 1, 2)}, Guardrails: []*pb.GuardrailVerdict{verdict}})
		w.pass(tick)
	}
	for name, c := range map[string]struct {
		event   func(*world)
		returns bool
	}{
		"a failover":       {func(w *world) { w.failOver() }, false},
		"a stricter limit": {func(w *world) { w.apply(guarded("0")) }, false},
		"a looser limit":   {func(w *world) { w.apply(guarded("0.2")) }, true},
		"no guardrail":     {func(w *world) { w.apply(twoModels) }, true},
		"new evidence":     {func(w *world) { judge(w, false) }, true},
	} {
		w := withModels(t, guarded("0.1"))
		w.run(5 * time.Second)
		if judge(w, true); !w.withdrawn("rich") || w.withdrawn("poor") {
			t.Fatal("the guardrail did not withdraw the plan from its segment alone")
		}
		c.event(w)
		if w.hear(bigIn("rich", 1, 2)); w.withdrawn("rich") == c.returns {
			t.Errorf("after %s and a proven gain, withdrawn is %v", name, c.returns)
		}
	}
}

func TestAPlanReturnsOnlyOnceEachReasonHasEnded(t *testing.T) {
	cfg := &config.Config{Plans: []config.Plan{{Name: "big", Guardrails: []config.Guardrail{{Outcome: "hides"}, {Outcome: "reports"}}}}}
	type verdict = pb.GuardrailVerdict
	hear := func(outcome string, v *verdict) func(withdrawals) {
		v.Segment, v.Plan, v.Outcome = "rich", "big", outcome
		return func(w withdrawals) { w.guard(cfg, []*verdict{v}) }
	}
	broken := func(outcome string) func(withdrawals) { return hear(outcome, &verdict{Broken: true, ToSeconds: 100}) }
	kept := func(outcome string, from, to float64) func(withdrawals) {
		return hear(outcome, &verdict{Kept: true, FromSeconds: from, ToSeconds: to})
	}
	provisional, uneven := hear("hides", &verdict{Broken: true, Provisional: true}), hear("hides", &verdict{Uneven: true})
	harms := func(w withdrawals) { w.enter(bigIn("rich", -2, -1), false) }
	helps := func(w withdrawals) { w.review(bigIn("rich", 1, 2), pb.Bias_BIAS_NONE) }
	type events = []func(withdrawals)
	for name, c := range map[string]struct {
		events
		returns bool
	}{
		"kept before it was broken":       {events{broken("hides"), kept("hides", 0, 200)}, false},
		"kept since":                      {events{broken("hides"), kept("hides", 110, 200)}, true},
		"kept on a ledger that is behind": {events{broken("hides"), kept("hides", 0, 50)}, false},
		"kept on a new ledger":            {events{broken("hides"), kept("hides", 0, 20), kept("hides", 20, 40)}, true},
		"one of two is kept":              {events{broken("hides"), broken("reports"), kept("hides", 110, 200)}, false},
		"both are kept":                   {events{broken("hides"), broken("reports"), kept("hides", 110, 200), kept("reports", 110, 200)}, true},
		"the arms turn out to differ":     {events{provisional, uneven}, true},
		"they differ after a full proof":  {events{provisional, broken("hides"), provisional, uneven}, false},
		"kept, but it harmed first":       {events{harms, broken("hides"), kept("hides", 110, 200)}, false},
		"kept, but it harmed later":       {events{broken("hides"), harms, kept("hides", 110, 200)}, false},
		"the harm ends":                   {events{harms, broken("hides"), helps}, false},
		"the harm ends, and it is kept":   {events{harms, broken("hides"), helps, kept("hides", 110, 200)}, true},
	} {
		w := withdrawals{}
		for _, event := range c.events {
			event(w)
		}
		if (len(w) == 0) != c.returns {
			t.Errorf("%s: %v", name, w)
		}
	}
}
