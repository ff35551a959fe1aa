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
