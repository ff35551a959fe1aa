package ration

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestWaitsStayBeyondP99HoweverBurstyBaselineIs(t *testing.T) {
	for _, chance := range []float64{0.001, 0.02, 0.5, 1} {
		var c Crowding
		now, r, waits, open := time.Now(), rand.New(rand.NewPCG(1, 2)), 0, 0
		const calls = 100_000
		for range calls {
			admitting := !c.Excessive(now)
			waited := admitting && r.Float64() < chance
			cost := 0.0
			if waited {
				waits, cost = waits+1, CallsPerWait
			}
			c.Ended(now, cost)
			if admitting {
				open++
			}
		}
		if waits > calls/CallsPerWait+1 || chance < 0.005 && open < calls*99/100 {
			t.Errorf("with %v of calls meeting extra work, %d of %d waited, and it was admitted beside %d", chance, waits, calls, open)
		}
	}
}

func TestCrowdingIsForgottenOnceBaselineHasGone(t *testing.T) {
	var c Crowding
	now := time.Now()
	if c.Ended(now, CallsPerWait); !c.Excessive(now.Add(forgetAfter-1)) || c.Excessive(now.Add(forgetAfter)) {
		t.Errorf("credit is %v", c.credit)
	}
}

// rest has so many calls wait at once, and returns how many must then pass.
func (c *Crowding) rest(waits int) (calls int) {
	now := time.Now()
	for range waits {
		c.Ended(now, CallsPerWait)
	}
	for ; c.Excessive(now); calls++ {
		c.Ended(now, 0)
	}
	return calls
}

func TestOneStallRestsBrieflyAndRepeatedOnesPayInFull(t *testing.T) {
	var c Crowding
	const waits = 150
	for _, want := range []int{firstRest, 1600, 6400, 25600, waits * (CallsPerWait - 1), waits * (CallsPerWait - 1)} {
		if got := c.rest(waits); got != want {
			t.Errorf("a rest of %d calls, want %d", got, want)
		}
	}
	for range 4 * waits * CallsPerWait {
		c.Ended(time.Now(), 0)
	}
	if got := c.rest(waits); got != firstRest {
		t.Errorf("after a long calm, a rest of %d calls", got)
	}
}
