package dispatch

import "testing"

func TestAFullRelayAsksClientsToLeaveButServesAndCountsThem(t *testing.T) {
	r := newRig(t)
	r.SetFull(r.time, true)
	r.send(1, r.order(on("model")), through(0))
	r.report(answer("answer"), replica1, replica2)
	if m := r.about(1); len(m.GetReplies()) != 1 || m.Lacking != busyRelay || m.Closed != "" {
		t.Errorf("the client was told %v", m)
	}
	if work := r.TakeWork(); work != workPerCall+10*workPerByte || r.TakeWork() != 0 {
		t.Errorf("the work was %v", work)
	}
}
