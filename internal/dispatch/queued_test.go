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

// congested sends an order that has 80 ms in all, and has taken trip to come, a second after the last.
func (r *rig) congested(id *uint64, trip time.Duration) bool {
	r.wait(time.Second)
	o := r.order(on("model"))
	o.Sent, o.Cutoff, o.AskOnly = int64(r.time.Add(-trip)), int64(r.time.Add(80*ms-trip)), true
	*id++
	r.send(*id, o, nil)
	return r.about(*id).GetCongestionNs() > 0
}

func TestADistantRelayIsNotTakenForACrowdedOne(t *testing.T) {
	for _, distance := range []time.Duration{24 * ms, 75 * ms} {
		r, id := newRig(t), new(uint64)
		for range steadyTrips {
			r.congested(id, distance)
		}
		for i := range 100 {
			if r.congested(id, distance+time.Duration(i%5)*ms) {
				t.Fatalf("a steady round trip of %v was taken for a queue after %d s", distance, i)
			}
		}
		if !r.congested(id, distance+25*ms) {
			t.Errorf("a queue was not seen at a distance of %v", distance)
		}
	}
}

func TestALongerRoundTripIsAQueueUntilItHasLastedTooLongForOne(t *testing.T) {
	r, id := newRig(t), new(uint64)
	r.congested(id, ms)
	var lasted time.Duration
	for lasted <= 3*distanceSpan && r.congested(id, 40*ms) {
		lasted += time.Second
	}
	if lasted < distanceSpan || lasted > 2*distanceSpan+steadyTrips*time.Second {
		t.Errorf("it was a queue for %v", lasted)
	}
}

func TestAClientThatJoinsDuringAQueueDoesNotTakeItForDistance(t *testing.T) {
	r, id := newRig(t), new(uint64)
	for _, trip := range []time.Duration{50 * ms, 55 * ms, 35 * ms, 60 * ms, 45 * ms, 38 * ms, 50 * ms} {
		if !r.congested(id, trip) {
			t.Errorf("order %d, which took %v, was taken for quick", *id, trip)
		}
	}
}
