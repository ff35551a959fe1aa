package mono

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// However long readings are held up, and whichever way the clocks drift, no deadline
// becomes later. One prompt reading makes the estimate tight again.
func TestNoDelayStretchesARemoteDeadline(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		const start = Time(time.Hour)
		offset, rate := time.Duration(r.Int64N(int64(100*time.Hour))), 1+(2*r.Float64()-1)*0.9/drift
		theirs := func(t Time) Time { return Time(float64(t.Sub(start)) * rate).Add(offset) }
		upTo := func() time.Duration { return time.Duration(math.Pow(10, 3+7*r.Float64())) } // 1 µs to 10 s
		var clock Remote
		sent, now := start, start
		for range 300 {
			sent = sent.Add(upTo())
			now = max(now, sent.Add(upTo()))
			clock.Hear(now, theirs(sent))
			if deadline := now.Add(upTo()); clock.Least(deadline) > theirs(deadline) {
				t.Fatalf("seed %d: a deadline is %v late", seed, clock.Least(deadline).Sub(theirs(deadline)))
			}
			if early := theirs(now).Sub(clock.Least(now)); early > time.Duration(float64(now.Sub(sent))*1.001)+time.Microsecond {
				t.Fatalf("seed %d: %v early after a reading that took %v", seed, early, now.Sub(sent))
			}
		}
	}
}

func TestATripShrugsOffOneHiccupAndStaysInBounds(t *testing.T) {
	const now = Time(time.Hour)
	var trip Trip
	hear := func(n int, sent Time) time.Duration {
		for range n {
			trip.Hear(now, sent)
		}
		return time.Duration(trip)
	}
	if got := hear(100, now.Add(-2*time.Millisecond)); (got - 2*time.Millisecond).Abs() > 10*time.Microsecond {
		t.Errorf("a steady 2 ms reads %v", got)
	}
	if got := hear(1, now.Add(-time.Second)); got > 3*time.Millisecond {
		t.Errorf("after one hiccup it reads %v", got)
	}
	if got := hear(1000, math.MinInt64/2); got < 0 || got > time.Minute {
		t.Errorf("after nonsense it reads %v", got)
	}
}
