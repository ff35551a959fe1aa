package sched

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestAFailingPlanRestsAloneWhileAnotherDoesWell(t *testing.T) {
	h, id := leased(t, Config{Cores: 1}), uint64(0)
	offer := func(plan string, rejected bool) (ran bool) {
		id++
		job := h.part(1, ms, 50*ms)
		job.Plan = plan
		h.lease(1)
		if h.send(id, job); h.running[id] {
			h.done(id)
			h.Hear(h.now, 0, &pb.ToGate{Blame: rejected, BlamePlan: plan})
			ran = true
		}
		h.wait(10 * ms)
		return ran
	}
	count := func(liveFails bool) (live, dark int) {
		for range 200 {
			if offer("live", liveFails) {
				live++
			}
			if offer("dark", true) {
				dark++
			}
		}
		return live, dark
	}
	if live, dark := count(false); live != 200 || dark < 10 || dark > 20 {
		t.Errorf("of 200 each, %d jobs of a sound plan ran, and %d of a failing one", live, dark)
	}
	if live, _ := count(true); live > 20 || !h.health.resting(h.now) {
		t.Errorf("with every plan failing, %d jobs of one ran, and the gate last said %v", live, h.told)
	}
}
