package policy

import (
	"strings"
	"testing"
	"time"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestOnlyItsGuardrailBringsAPlanBack(t *testing.T) {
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
