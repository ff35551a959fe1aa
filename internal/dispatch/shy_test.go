package dispatch

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// shyRig notes where each job goes. The first host to get one falls silent, if deaf.
func shyRig(t *testing.T, shy, deaf bool) (*rig, *[]uint64) {
	r, went := newRig(t), new([]uint64)
	for _, id := range []uint64{reserved1, reserved2} {
		r.say(id, &pb.FromGate{Gate: id, Shy: shy})
	}
	r.onJob = func(h *Host, _ *pb.Job) {
		if *went = append(*went, h.ID); len(*went) == 1 {
			r.gates[h.ID].deaf = deaf
		}
	}
	r.send(1, r.order(on("serving")), through(0))
	return r, went
}

func TestASilentJobIsCopiedOnlyFromAShyGate(t *testing.T) {
	for name, c := range map[string]struct {
		shy, deaf  bool
		soon, late int
	}{
		"a gate that can speak":  {false, true, 1, 1},
		"a job that lies unread": {true, true, 2, 2},
		"one that is overdue":    {true, false, 1, 2},
	} {
		r, went := shyRig(t, c.shy, c.deaf)
		r.wait(2 * ms)
		soon := len(*went)
		if r.wait(8 * ms); soon != c.soon || len(*went) != c.late {
			t.Errorf("%s: it went to %d hosts, and later to %v", name, soon, *went)
		}
	}
}

func TestASilentShyGateGetsNoJobsUntilItSpeaks(t *testing.T) {
	r, went := shyRig(t, true, true)
	r.wait(2 * ms)
	silent, other := (*went)[0], (*went)[1]
	r.report(answer("copy"), other)
	for id := uint64(2); id < 6; id++ {
		r.send(id, r.order(on("serving")), through(0))
		r.report(answer("next"), other)
	}
	r.gates[silent].deaf, r.gates[silent].seen = false, 1
	r.say(silent, &pb.FromGate{Pong: true})
	r.send(6, r.order(on("serving")), through(0))
	r.report(answer("back"), silent)
}
