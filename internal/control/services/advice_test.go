package services

import (
	"math"
	"strings"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/control/cells"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

const onePlan = `
pools: {model: {kind: opportunistic}, other: {kind: opportunistic}}
caps: {reads: 200/s}
plans: {a: {service: a, uses: {model: 20ms}, mode: live}}
`

// advised returns a pool's advice, or -1 if it has none.
func (w *world) advised(pool string) float64 {
	for _, a := range w.advice() {
		if a.Pool == pool {
			return a.AdvisedCores
		}
	}
	return -1
}

func adviceWorld(t *testing.T, text string) *world {
	t.Parallel()
	w := newWorld(t, text, "a")
	w.tenants[0].rate = 300
	return w
}

func TestAPlanOnTwoEmptyPoolsIsAdvisedBoth(t *testing.T) {
	w := adviceWorld(t, strings.Replace(onePlan, "{model: 20ms}", "{model: 20ms, other: 10ms}", 1))
	w.reach = []cells.Reach{}
	if w.run(20 * time.Second); w.advised("model") < 5 || w.advised("model") > 8 || w.advised("other") < 3 || w.advised("other") > 4 {
		t.Errorf("the advice is %v and %v", w.advised("model"), w.advised("other"))
	}
}

func TestANewLeaderWithNoReplicasKnowsTheCoresInASlot(t *testing.T) {
	w := adviceWorld(t, strings.Replace(onePlan, "20ms", "5ms", 1))
	w.surplus = 0.75
	w.run(20 * time.Second)
	before := w.advised("model")
	w.reach = []cells.Reach{}
	w.failOver()
	if w.run(25 * time.Second); w.advised("model") != before || before != 2 {
		t.Errorf("the advice went from %v to %v", before, w.advised("model"))
	}
}

func TestAResumeLeavesTheAdviceAlone(t *testing.T) {
	w := adviceWorld(t, strings.Replace(onePlan, "mode:", "draws: {reads: 1}, mode:", 1))
	w.run(20 * time.Second)
	before := w.advised("model")
	w.settings.Stopped = true
	w.run(130 * time.Second)
	w.settings.Stopped = false
	for range 15 {
		if w.run(time.Second); w.advised("model") < before || before < 4 {
			t.Fatalf("the advice went from %v to %v", before, w.advised("model"))
		}
	}
}

func TestSilenceLowersTheAdviceOnlyWhileRelaysAreHeard(t *testing.T) {
	w := adviceWorld(t, onePlan)
	w.run(20 * time.Second)
	before := w.advised("model")
	w.unheard, w.tenants = true, nil
	if w.run(3 * time.Minute); w.advised("model") != before {
		t.Errorf("a leader that hears nothing goes from %v to %v", before, w.advised("model"))
	}
	w.failOver()
	if w.run(time.Minute); w.advised("model") != -1 {
		t.Errorf("a new one advises %v", w.advised("model"))
	}
	w.unheard = false
	if w.run(time.Minute); w.advised("model") != 0 {
		t.Errorf("with relays and no clients, it advises %v", w.advised("model"))
	}
}

func TestEachZonesCoresAreCountedByItsOwnReplicasSlots(t *testing.T) {
	w := adviceWorld(t, onePlan)
	w.reach, w.surplus = []cells.Reach{gatesIn("east", "east"), gatesIn("west", "west")}, 0.6
	w.reach[0].Cores, w.reach[1].Cores = 4, 16
	for range 80 { // Each has four cores.
		w.all.Hear(w.now, &pb.RelayRequest{Report: &pb.Report{Pools: []*pb.PoolReport{{Name: "model", Zones: []*pb.ZoneUse{
			{Zone: "east", Use: &pb.GateUse{Total: 1, Usable: 1}}, {Zone: "west", Use: &pb.GateUse{Total: 4, Usable: 4, Surplus: 3}},
		}}}}}, 0)
		w.run(round)
	}
	got := map[string]float64{}
	for _, a := range w.advice() {
		got[a.Zone] += math.Round(10*a.Cores) / 10
	}
	if got["east"] != 4 || got["west"] != 4 {
		t.Errorf("the zones have %v cores", got)
	}
}
