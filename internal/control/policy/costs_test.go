package policy

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// refusing has one plan, whose attempts are refused if they are said to take longer than the cutoff.
func refusing(t *testing.T, declared string) *world {
	w := newWorld(t, noLevers+"plans:\n  big: {uses: {spot: "+declared+"}, mode: live}")
	w.rate, w.hints = 200, nil
	w.ending = func(_ *choose.Input, d choose.Decision) choose.Reason {
		if d.Plan.Stages[0].Cost > d.Cutoff {
			return choose.Refused
		}
		return choose.Enhanced
	}
	return w
}

func TestACostThatKeepsAPlanFromRunningIsMeasuredAgain(t *testing.T) {
	w := refusing(t, "2ms")
	w.run(5 * time.Second)
	w.factor["spot"] = 100
	w.run(3 * time.Second)
	w.within("the cost in a slow spell", w.status("big").Stages[0].LearnedMs, 60, 200)
	w.factor["spot"] = 1
	w.run(12 * time.Second)
	w.within("the cost after it", w.status("big").Stages[0].LearnedMs, 1.9, 2.2)
	w.within("coverage", w.status("big").Coverage, 0.6, 1)
}

func TestADeclaredCostThatIsFarTooHighIsCorrected(t *testing.T) {
	w := refusing(t, "200ms")
	w.factor["spot"] = 0.01
	w.run(16 * time.Second)
	w.within("the cost", w.status("big").Stages[0].LearnedMs, 1.9, 2.2)
}

func TestACostOutlastsAStopAndALull(t *testing.T) {
	w := refusing(t, "2ms")
	w.factor["spot"] = 4
	w.run(6 * time.Second)
	w.brain.Stop(w.now, true)
	w.run(8 * time.Second)
	w.rate = 0
	w.brain.Stop(w.now, false)
	w.run(8 * time.Second)
	w.within("the cost", w.status("big").Stages[0].LearnedMs, 7.9, 8.1)
}

func TestTinyRequestsTeachNoCost(t *testing.T) {
	w := refusing(t, "8ms")
	w.run(5 * time.Second)
	for range 10 {
		w.brain.learnCosts(0, step, &pb.Report{
			Clients: &pb.ClientReport{Endings: []*pb.EndingCount{{Plan: "big", Reason: uint32(choose.Enhanced), Count: 100, Size: 0.1}}},
			Pools:   []*pb.PoolReport{{Name: "spot", Gates: &pb.GateReport{Stages: []*pb.StageWork{{Plan: "big", Stage: "spot", Units: 0.1, Seconds: 0.8}}}}},
		})
	}
	w.within("the cost", w.status("big").Stages[0].LearnedMs, 7.9, 8.1)
}
