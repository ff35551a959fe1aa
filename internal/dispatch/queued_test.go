package dispatch

import (
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

func TestOnlyAClientWhoseOrderQueuedForLongIsToldOfCongestion(t *testing.T) {
	for _, c := range []struct {
		trip, left time.Duration
		congested  bool
	}{{60 * ms, 0, true}, {10 * ms, 0, false}, {60 * ms, time.Second, false}} {
		r := newRig(t)
		o := r.order(on("model"))
		o.Sent, o.Cutoff, o.AskOnly = int64(r.time.Add(-c.trip)), int64(r.time.Add(c.left)), true
		if r.send(1, o, nil); (r.about(1).GetCongestionNs() > 0) != c.congested {
			t.Errorf("%+v: the client was told %v", c, r.about(1))
		}
	}
}

// This is expected to fail: journal/bugs/bug-distant-relay-ends-all-plans.md.
func TestADistantRelayIsNotTakenForACrowdedOne(t *testing.T) {
	const orders = 10
	r := newRig(t)
	for id := range uint64(orders) {
		o := r.order(on("model"))
		o.Sent, o.Cutoff, o.AskOnly = int64(r.time.Add(-24*ms)), int64(r.time.Add(56*ms)), true
		r.send(id+1, o, nil)
		r.wait(time.Second)
	}
	knownbug.Shows(t, r.about(orders).GetCongestionNs() > 0, "a steady round trip to an idle relay is taken for a queue")
}
