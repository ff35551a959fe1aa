package proxy

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestWaitsStayBeyondP99HoweverBurstyBaselineIs(t *testing.T) {
	for _, chance := range []float64{0.001, 0.02, 0.5, 1} {
		var c crowding
		now, r, waits, open := time.Now(), rand.New(rand.NewPCG(1, 2)), 0, 0
		const calls = 100_000
		for range calls {
			admitting := !c.excessive(now)
			waited := admitting && r.Float64() < chance
			if c.ended(now, waited); waited {
				waits++
			}
			if admitting {
				open++
			}
		}
		if waits > calls/callsPerWait+1 || chance < 0.005 && open < calls*99/100 {
			t.Errorf("with %v of calls meeting extra work, %d of %d waited, and it was admitted beside %d", chance, waits, calls, open)
		}
	}
}

func TestCrowdingIsForgottenOnceBaselineHasGone(t *testing.T) {
	var c crowding
	now := time.Now()
	if c.ended(now, true); !c.excessive(now.Add(forgetAfter-1)) || c.excessive(now.Add(forgetAfter)) {
		t.Errorf("credit is %d", c.credit)
	}
}
