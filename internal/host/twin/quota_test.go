package twin

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

const ms = time.Millisecond

// A greedy twin fills four cores whenever it may, beside a baseline that uses up to 1.4 of a quota of 2.
func TestExtraWorkLeavesBaselineItsBusiestPeriod(t *testing.T) {
	const limit, period = 200 * ms, 100 * ms
	var (
		r, q          = rand.New(rand.NewPCG(1, 2)), newQuota(0, limit, period)
		now, began    clocks
		baselineCores float64
	)
	for step := range 200_000 {
		if step%100 == 37 { // The kernel's periods begin at no time that the twin knows.
			if used := now.baseline + now.extra - began.baseline - began.extra; used > limit {
				t.Fatalf("%v of the quota were used by %v", used, time.Duration(now.at))
			}
			began, baselineCores = now, 1.4*float64(r.IntN(5))/4
		}
		if now.baseline += time.Duration(baselineCores * float64(ms)); !q.spent() {
			now.extra += time.Duration((4 - baselineCores) * float64(ms))
		}
		now.at = now.at.Add(ms)
		q.observe(now)
	}
	if cores := now.extra.Seconds() / time.Duration(now.at).Seconds(); cores < 0.3 {
		t.Errorf("extra work had %.2f cores, of the 0.4 that are safe", cores)
	}
}

func TestOnlyAThrottleInWhichTheCopyRanCostsIt(t *testing.T) {
	q, later := newQuota(0, 200*ms, 100*ms), mono.Time(10*time.Second)
	before := q.allowance(later)
	if q.count(1, 0); q.allowance(later) != before {
		t.Error("baseline's own throttle counted")
	}
	if q.count(2, ms); q.allowance(later) >= before {
		t.Error("the copy's did not")
	}
}
