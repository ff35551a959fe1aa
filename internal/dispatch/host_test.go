package dispatch

import (
	"testing"

	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

func TestALargeJobOnItsWayHoldsBackOnlyOtherLargeJobs(t *testing.T) {
	r := newRig(t)
	r.Lost(r.time, r.gates[replica2].Host)
	g := r.gates[replica1]
	send := func(id uint64, bytes int) {
		o, p := r.order(on("model")), through(0)
		o.Begun, p.Steps[0].Call = true, make([]byte, bytes)
		r.send(id, o, p)
	}
	send(1, maxUnseen)
	send(2, 100)
	r.say(replica1, &pb.FromGate{Awaited: []uint64{1}})
	if send(3, maxUnseen); len(g.jobs) != 2 {
		t.Fatalf("the gate was sent %d jobs, want a large one and the small one", len(g.jobs))
	}
	if r.say(replica1, &pb.FromGate{}); len(g.jobs) != 3 {
		t.Error("the second large job waits though the first has arrived")
	}
}

func TestAnOvertakenAnswerIsDeliveredWithoutItsState(t *testing.T) {
	r := newRig(t)
	r.send(1, r.order(on("store")), through(0))
	g, m := r.gates[shardA], answer("large")
	m.Job, m.Clock, m.Intake = g.jobs[0].Id, g.newest-1, pb.Intake_INTAKE_NONE
	r.FromGate(r.time, g.Host, m)
	if len(r.about(1).GetReplies()) != 1 || !g.using {
		t.Errorf("the client got %v, and the gate is in use: %t", r.about(1), g.using)
	}
}
