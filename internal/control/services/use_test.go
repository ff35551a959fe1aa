package services

import (
	"fmt"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
)

const oneService = `
pools: {model: {kind: opportunistic}}
plans:
  a: {service: a, uses: {model: 20ms}, mode: live}
  b: {service: a, uses: {model: 20ms}, mode: live}
`

func TestAPlansLimitHoldsWhateverTheSizesOfOtherPlansRequests(t *testing.T) {
	t.Parallel()
	for _, others := range []float64{0.01, 1.5} {
		w := newWorld(t, oneService, "a", "a")
		for i, size := range []float64{0.5, others} {
			w.tenants[i].rate = 100 / (size + 0.1)
			w.tenants[i].prepare = func(in *choose.Input) {
				in.Size, in.Has = size, func(plan string) bool { return plan == "ab"[i:i+1] }
			}
		}
		w.scope(limitOf("a", "", 0.1))
		if a, _ := w.settle(20 * time.Second); a/2 < 0.07 || a/2 > 0.11 {
			t.Errorf("beside requests of size %v, the plan uses %.3f of the pool", others, a/2)
		}
	}
}

func TestWorkThatIsLostCountsAgainstLimitsAndShares(t *testing.T) {
	t.Parallel()
	const slowdown = 8
	w := newWorld(t, twoServices+"services: {b: {shares: {model: 70%}}}", "a", "b")
	w.tenants[0].rate, w.tenants[1].rate = 100, 200
	w.run(15 * time.Second)
	w.tenants[0].end = func(d choose.Decision, r *result) {
		if d.Plan != nil {
			r.ending, r.work = choose.Late, slowdown*cost
		}
	}
	if a, _ := w.settle(10 * time.Second); slowdown*a > 0.45 || a == 0 {
		t.Errorf("with a part of 30%%, the plan uses %.2f of the pool", slowdown*a)
	}
	w.scope(limitOf("a", "", 0.1))
	if a, _ := w.settle(5 * time.Second); slowdown*a > 0.14 || a == 0 {
		t.Errorf("under a limit of 10%%, the plan uses %.2f of the pool", slowdown*a)
	}
	w.scope()
	w.tenants[0].end = nil
	if a, _ := w.settle(20 * time.Second); a < 0.25 {
		t.Errorf("once it is quick again, the plan uses %.2f of the pool", a)
	}
}

func TestAServiceThatIsGoneOrSwitchedOffLeavesItsShareToOthers(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*world){
		"gone": func(w *world) { w.tenants = w.tenants[:1] },
		"off":  func(w *world) { w.tenants[1].end = func(_ choose.Decision, r *result) { r.ending = choose.Off } },
	} {
		w := newWorld(t, twoServices+"services: {b: {shares: {model: 70%}}}", "a", "b")
		w.tenants[0].rate, w.tenants[1].rate = 400, 400
		w.run(15 * time.Second)
		leave(w)
		w.run(15 * time.Second)
		if w.run(5 * time.Second); w.tenants[0].attempts*cost.Seconds() < 0.95*cores {
			t.Errorf("with the other %s, a service has %v attempts a second", name, w.tenants[0].attempts)
		}
		w.tenants = w.tenants[:2]
		w.tenants[1].end = nil
		if _, b := w.settle(5 * time.Second); b < 0.7 {
			t.Errorf("a service that was %s gets %.2f of the pool back", name, b)
		}
	}
}

func TestADarkPlanTakesNothingFromALiveOne(t *testing.T) {
	for name, c := range map[string]struct{ uses, more string }{
		"a pool":    {"{model: 20ms}", ""},
		"a cap":     {"{model: 20ms}, draws: {reads: 1}", "caps: {reads: 150/s}"},
		"a segment": {"{model: 20ms}", "segments: {minors: {max_coverage: 25%}}"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			attempts := func(mode string) map[string]float64 {
				w := newWorld(t, fmt.Sprintf(`
pools: {model: {kind: opportunistic}}
plans:
  a: {service: a, uses: %s, mode: live}
  b: {service: a, uses: %[1]s, mode: %s}
%s`, c.uses, mode, c.more), "a")
				n, counts := w.tenants[0], map[string]float64{}
				n.rate, n.unit, n.segment = 600, 0.01, "minors"
				w.run(20 * time.Second)
				n.end = func(d choose.Decision, _ *result) {
					if d.Plan != nil {
						counts[d.Plan.Name]++
					}
				}
				w.run(10 * time.Second)
				return counts
			}
			alone, beside := attempts("shadow")["a"], attempts("dark")
			if beside["a"] < 0.9*alone || beside["b"] == 0 || beside["a"]+beside["b"] > 1.1*alone {
				t.Errorf("the live plan had %v attempts, and now the two have %v", alone, beside)
			}
		})
	}
}

func TestAPlanPaysBackWhatItUsesPastItsLimit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, twoServices, "a")
	w.tenants[0].rate = 100
	w.scope(limitOf("a", "", 0.1))
	w.run(15 * time.Second)
	var used time.Duration
	began := w.now
	w.tenants[0].end = func(d choose.Decision, r *result) {
		if d.Plan == nil {
			return
		}
		if r.work = cost; w.now.Sub(began)%(15*time.Second) < 2*time.Second { // No forecast foresees these spells.
			r.ending, r.work = choose.Late, 8*cost
		}
		used += r.work
	}
	w.run(time.Minute)
	if share := used.Minutes() / cores; share > 0.105 || share < 0.07 {
		t.Errorf("under a limit of 10%%, the plan used %.3f of the pool", share)
	}
}
