package dispatch

import (
	"testing"
	"time"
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
