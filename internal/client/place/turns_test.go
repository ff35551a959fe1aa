package place

import (
	"testing"

	"github.com/lanternfeed/ebb/internal/client/choose"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// A plan's parts reach its store at different times. The first to go on must not let the others read outside the window.
func TestEveryPartOfAPlanReadsWithinATurn(t *testing.T) {
	const store, model = 1, 2
	plan := &choose.Plan{Stages: []choose.Stage{{Pool: "index"}, {Pool: "redis", Kind: choose.Store, SlowRead: 5 * ms}, {Pool: "model"}}}
	a, reads := NewAttempt(Order{Plan: plan, Size: 1, Cutoff: start.Add(50 * ms)}, 1, &Line{heard: start}), 0
	a.Ask(start)
	read := func() *pb.FromClient { return a.BeginRead(store, func() { reads++ }) }
	turn := &pb.ToClient{Start: true, Turn: store + 1}

	if m := read(); !m.Reads[0].WantsTurn || reads != 0 {
		t.Fatalf("the first read sent %v, and %d began", m, reads)
	}
	a.Hear(turn)
	if end, next := a.EndRead(start, store, ms, false), read(); end != nil || next != nil || reads != 2 {
		t.Fatalf("a second read in one turn sent %v and %v, and %d began", end, next, reads)
	}
	if m := a.Enter(start, model); m != nil {
		t.Fatalf("the turn ended with a read under way: %v", m)
	}
	if m := a.EndRead(start.Add(3*ms), store, 2*ms, false); !m.Reads[0].Done || m.Reads[0].SlowestNs != int64(2*ms) {
		t.Fatalf("the turn's last read sent %v", m)
	}
	if m := read(); !m.Reads[0].WantsTurn || reads != 2 {
		t.Fatalf("a read after the turn sent %v, and %d began", m, reads)
	}
	if held := a.Held(start.Add(9*ms), store); held != 3*ms {
		t.Errorf("a turn of 3 ms and a wait cost %v", held)
	}
	a.Hear(turn)
	if m := a.EndRead(start, store, 9*ms, false); reads != 3 || m.Reads[0].SlowestNs != int64(9*ms) || a.MayRead(store) {
		t.Errorf("a far too slow read sent %v, and the plan may read on: %v", m, a.MayRead(store))
	}
}
