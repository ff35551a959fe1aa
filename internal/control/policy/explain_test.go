package policy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/slowtest"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/ops/statusview"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// "Full" and "too slow" need a dispatcher, and are in internal/e2e.
func TestTheMainCauseComesWithItsRemedy(t *testing.T) {
	t.Parallel()
	plan := func(settings string) string {
		return noLevers + "plans: {big: {uses: {spot: 1ms}, " + settings + "}}\n"
	}
	live := plan("mode: live")
	ending := func(reason choose.Reason) func(*world) { return func(w *world) { w.ending = w.endsAs(reason, 1) } }
	for name, c := range map[string]struct {
		config      string
		produce     func(*world)
		kind, words string
	}{
		"stopped":      {live, func(w *world) { w.brain.Stop(w.now, true) }, "stop", "`ebb resume`"},
		"limited":      {live, func(w *world) { w.brain.SetLimit(w.now, 0.01) }, "limit", "`ebb limit 100%`"},
		"shadow":       {plan("mode: shadow"), nil, "mode", "Remedy: Set the plan's mode to live"},
		"few users":    {plan("mode: live, users: 10%"), nil, "users", "Remedy: Raise the plan's `users`"},
		"a ceiling":    {live + "segments: {rich: {max_coverage: 0%}}", nil, "segment", "Remedy: Raise the segment's `max_coverage`"},
		"a cap":        {plan("mode: live, draws: {rows: 1}") + "caps: {rows: 30/s}", nil, "cap", "Remedy: Raise the cap"},
		"no replica":   {live, func(w *world) { w.setGates() }, "pool", "Remedy: Start hosts"},
		"no traffic":   {live, func(w *world) { w.rate = 0 }, "traffic", "Remedy: Send requests"},
		"not offered":  {live, func(w *world) { w.route = func(in *choose.Input) { in.Has = func(string) bool { return false } } }, "caller", "Remedy: Have the service offer"},
		"no time":      {live, func(w *world) { w.route = func(in *choose.Input) { in.Deadline = time.Microsecond } }, "cutoff", "later deadlines"},
		"hosts hang":   {live, ending(choose.Late), "cutoff", "Remedy: Look for slow or hung hosts"},
		"gates refuse": {live, ending(choose.Refused), "gates", "Remedy: Look in the gates' logs"},
		"does harm":    {live, func(w *world) { w.hear(bigIn("rich", -2, -1), bigIn("poor", -2, -1)) }, "value", "Remedy: See `ebb value`"},
		"is outbid":    {noLevers + "plans: {big: {uses: {spot: 1ms}, mode: live}, wide: {uses: {spot: 1ms}, mode: live}}", func(w *world) { w.hints["poor"]["wide"], w.hints["rich"]["wide"] = 50, 50 }, "plan", "None is needed"},
	} {
		t.Run(name, func(t *testing.T) {
			if name != "a cap" && name != "gates refuse" {
				slowtest.Sweep(t)
			}
			w := newWorld(t, c.config)
			if w.rate = 300; c.produce != nil {
				c.produce(w)
			}
			w.run(20 * time.Second)
			why := w.explain("big")
			if said := strings.Join(statusview.Verdict(why), "\n"); why.Constraints[0].Kind != c.kind || !strings.Contains(said, c.words) {
				t.Errorf("explain says\n%s\n%v", said, why.Constraints)
			}
		})
	}
}

func TestStatusSaysWhereAPlanIsWithdrawn(t *testing.T) {
	t.Parallel()
	w := newWorld(t, oneCheapPlan)
	w.rate = 300
	for _, c := range []struct {
		harmed     []*pb.Estimate
		tone       statusview.Tone
		note, mode string
	}{
		{nil, statusview.Good, "", "live"},
		{[]*pb.Estimate{bigIn("poor", -2, -1)}, statusview.Warn, `big is WITHDRAWN from the segments ["poor"]`, "live, partly withdrawn"},
		{[]*pb.Estimate{bigIn("rich", -2, -1)}, statusview.Warn, "big is WITHDRAWN: ", "withdrawn"},
	} {
		w.hear(c.harmed...)
		w.run(8 * time.Second)
		view := statusview.New(&pb.ClusterStatus{Controls: &pb.Controls{Limit: 1}, Policy: w.brain.Status(w.now)})
		if text := fmt.Sprint(view); view.Notes[0].Tone != c.tone || !strings.Contains(text, c.note) || !strings.Contains(text, "[big  "+c.mode+" 100%") {
			t.Errorf("status says %s", text)
		}
	}
}

// Each plan has an endpoint of its own, with a small share of the requests.
func TestOtherEndpointsRequestsAreNoCause(t *testing.T) {
	t.Parallel()
	w := newWorld(t, `
pools: {a: {kind: opportunistic}, b: {kind: opportunistic}, c: {kind: opportunistic}}
plans: {full: {uses: {a: 20ms}, mode: live}, nogate: {uses: {c: 1ms}, mode: live}, fine: {uses: {b: 1ms}, mode: live}, rare: {uses: {c: 1ms}, mode: live}}`)
	w.setGates(Gate{Pool: "a", Cores: 1}, Gate{Pool: "b", Cores: 16})
	w.rate, w.hints = 600, nil
	w.route = func(in *choose.Input) {
		own := []string{"full", "nogate", "fine", "rare"}[w.random.IntN(4)]
		offered := own != "rare" || w.random.IntN(4) == 0
		in.Endpoint, in.Has = "of-"+own, func(plan string) bool { return plan == own && offered }
	}
	w.run(20 * time.Second)
	for plan, words := range map[string]string{"full": "Pool a is full", "nogate": "100% of requests: Pool c has no live gate", "fine": "None is needed", "rare": "Pool c has no live gate"} {
		why := w.explain(plan)
		said := strings.Join(statusview.Verdict(why), "\n")
		if !strings.Contains(said, words) || !strings.Contains(said, `["of-`+plan+`"]`) || plan != "rare" && strings.Contains(fmt.Sprint(why), "Callers") || strings.Contains(fmt.Sprint(why), "No host") {
			t.Errorf("explain says\n%s\n%v", said, why.Constraints)
		}
		w.within("the other endpoints' share", why.Elsewhere, 0.68, 0.82)
	}
}

// A cell tells the leader of neither its start nor its tests. Its clients only report requests as throttled.
func TestAStartAndATestAreNamedForAsLongAsTheyLast(t *testing.T) {
	t.Parallel()
	w := growing(t)
	w.rate = 200
	says := func(tone statusview.Tone, words ...string) {
		t.Helper()
		notes := statusview.New(&pb.ClusterStatus{Controls: &pb.Controls{Limit: 1}, Policy: w.brain.Status(w.now)}).Notes
		said := strings.Join(statusview.Verdict(w.explain("big")), "\n")
		for _, each := range words {
			if !strings.Contains(said, each) || !strings.Contains(fmt.Sprint(notes), each) {
				t.Errorf("%q is missing. Explain says\n%s\nand status %v", each, said, notes)
			}
		}
		if notes[0].Tone != tone || len(words) == 0 && strings.Contains(fmt.Sprint(notes), "held back") {
			t.Errorf("status says %v", notes)
		}
	}
	whole, held := w.ending, w.endsAs(choose.Throttled, 0.98)
	w.ending = held
	w.run(10 * time.Second)
	says(statusview.Good, "big is starting", "a start usually takes")
	w.run(35 * time.Second)
	says(statusview.Warn, "big is starting", "longer than usual")
	w.ending = whole
	w.run(30 * time.Second)
	says(statusview.Good)
	w.ending = held
	w.run(10 * time.Second)
	says(statusview.Good, "Ebb is testing", "the test ends by itself")
}
