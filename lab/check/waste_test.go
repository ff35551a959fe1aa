package check

import (
	"math"
	"slices"
	"testing"

	"github.com/lanternfeed/ebb/lab/raw"
	"github.com/lanternfeed/ebb/lab/scenario"
)

func TestWorkThatAnEnhancedReplyDidNotUseIsWaste(t *testing.T) {
	sound := newToy(t, "{schema: 1, name: toy, duration_s: 4, warmup_s: 0, traffic: {load: 0.1}}", 25, 0, raw.Simulated)
	for i := range sound.works {
		sound.works[i].Part = 1
	}
	for name, c := range map[string]struct {
		edit func(*raw.Work)
		want float64
	}{
		"another part":            {func(w *raw.Work) { w.Part = 64 }, 0},
		"another stage":           {func(w *raw.Work) { w.Stage = scenario.StageLight }, 0},
		"a copy that finished":    {func(*raw.Work) {}, 0.5},
		"a copy that was stopped": {func(w *raw.Work) { w.Aborted, w.CPU = true, w.CPU/4 }, 0.2},
		"a first choice":          {func(w *raw.Work) { w.Plan = scenario.DeepHeavy }, 0.5},
	} {
		y, more := sound.clone(), slices.Clone(sound.works)
		for i := range more {
			c.edit(&more[i])
		}
		y.works = append(more, y.works...)
		r := judge(t, y)
		var used, wasted float64
		for _, p := range r.Plans[:len(scenario.ExtraPlans)] {
			used, wasted = used+float64(p.DeliveredCores), wasted+float64(p.WastedCores)
			if name == "a first choice" && (p.WastedCores > 0) != (p.Plan == scenario.DeepHeavy.String()) {
				t.Errorf("%s: %s wasted %v cores", name, p.Plan, p.WastedCores)
			}
		}
		if !(math.Abs(float64(r.WastedShare)-c.want) < 1e-6 && math.Abs(wasted/(used+wasted)-c.want) < 1e-6) {
			t.Errorf("%s: wasted_share is %v, and the plans used %v cores and wasted %v", name, r.WastedShare, used, wasted)
		}
	}
}
