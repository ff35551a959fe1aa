package policy

import (
	"fmt"
	"testing"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// onEither runs a stage on two pools, of which the service may have only half of one. The world sends all of it to the cheaper, as
// dispatchers do until that is full. It returns the work that each was sent, and the service's room there.
func onEither(t *testing.T, pools string, web, spot int, shared string) (w *world, sent, room map[string]float64) {
	t.Parallel()
	w = newWorld(t, noLevers+"plans: {big: {mode: live, stages: [{name: score, "+pools+", cost: 20ms}]}}")
	w.setGates(Gate{"web", "", web, 0}, Gate{"spot", "", spot, 0})
	if shared != "" {
		w.brain.SetPortion(Portion{Of: map[Shared]float64{{Pool: shared}: 0.5}, Tokens: 1, Sample: 1})
	}
	w.run(20 * second)
	sent, room = w.run(5*second), map[string]float64{"web": w.booked("web", float64(web)), "spot": w.booked("spot", float64(spot))}
	room[shared] /= 2
	return w, sent, room
}

func TestAStageWithTwoPoolsTakesNoMoreThanItsPartOfASharedOne(t *testing.T) {
	for _, pools := range []string{"pool: web, or: spot", "pool: spot, or: web"} {
		t.Run("replicas, "+pools, func(t *testing.T) {
			w, sent, room := onEither(t, pools, 6, 12, "spot")
			w.within("the work sent to replicas, over its room there", sent["spot"]/room["spot"], 0, 1.1)
			w.within("all work, over its room in both", (sent["web"]+sent["spot"])/(room["web"]+room["spot"]), 0.8, 1.1)
		})
		t.Run("reserved, "+pools, func(t *testing.T) {
			w, sent, room := onEither(t, pools, 24, 3, "web")
			w.within("the work sent to reserved hosts, over its room there", sent["web"]/room["web"], 0.8, 1.1)
		})
	}
}

// This test is expected to fail: journal/bugs/bug-or-stage-takes-others-share.md.
func TestAStageWithTwoPoolsOfItsOwnUsesTheSmallerReservedOne(t *testing.T) {
	_, sent, room := onEither(t, "pool: web, or: spot", 6, 6, "")
	knownbug.Shows(t, sent["web"] == 0, fmt.Sprintf("the replicas are sent %.2f times their room, and the reserved hosts nothing", sent["spot"]/room["spot"]))
}
