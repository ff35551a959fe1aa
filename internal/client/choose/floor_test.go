package choose

import (
	"math"
	"testing"
	"time"

	"github.com/lanternfeed/ebb/internal/base/knownbug"
)

// sized serves a request of a random size, whose baseline takes perUnit for each unit, and in half of the cases queues.
func (c *tailClient) sized(perUnit time.Duration) {
	in := request(2, 0, 0)
	in.Size = math.Exp(0.45 * c.random.NormFloat64())
	d := c.Decide(begin, &in, c.random.Uint64())
	d.BaselineTook(time.Duration(float64(perUnit) * (in.Size + max(c.random.NormFloat64(), 0))))
}

// heldUntil is when a baseline of size 1 that took so long would be sent, were its plan late.
func (c *tailClient) heldUntil(took time.Duration) time.Duration {
	in := request(2, 0, 0)
	in.Size = 1
	d := c.Decide(begin, &in, 1)
	for rnd := uint64(2); d.Plan == nil; rnd++ {
		d = c.Decide(begin, &in, rnd)
	}
	until := d.Cutoff
	if wait := d.Wait(took); wait > 0 {
		until = min(until, took+wait)
	}
	d.BaselineTook(took)
	return until
}

func TestOneBaselineThatIsQuickForItsSizeShortensItsOwnHoldAndTheNext(t *testing.T) {
	for _, fall := range []float64{0.85, 0.7, 0.5} {
		c := newTailClient()
		for range 40 {
			for range 10 {
				c.sized(20 * ms)
			}
			c.renew()
		}
		for range 20 {
			c.heldUntil(30 * ms)
		}
		whole := c.heldUntil(30 * ms)
		if whole != 50*ms {
			t.Errorf("a baseline that queued is held until %v", whole)
		}
		most := time.Duration(fall * float64(whole))
		if own, next := c.heldUntil(time.Duration(fall*float64(20*ms))), c.heldUntil(30*ms); own > most || next > most {
			t.Errorf("after a fall to %v, the first baseline is held until %v and the next until %v, of %v", fall, own, next, whole)
		}
	}
}

func TestARisingMedianIsNoFallWhileTheFleetsFloorStands(t *testing.T) {
	c := newTailClient()
	e := c.terms.Endpoints[0]
	e.FloorUs, e.PaceMargin = 20_000, 10 // which leaves the pace out
	for range 40 {
		for range 10 {
			c.sized(20 * ms)
		}
		c.renew()
	}
	e.MedianUs *= 2
	c.renew()
	if until := c.heldUntil(24 * ms); c.heldUntil(24*ms) < until || until < 40*ms {
		t.Errorf("a baseline that hardly queued is held until %v", until)
	}
}

// This is expected to fail: journal/bugs/bug-k7-sudden-fall.md. Size says nothing of these times.
func TestAFallInsideTheUsualSpreadTakesSeveralRequestsToSee(t *testing.T) {
	c := newTailClient()
	c.terms.Endpoints[0].MedianUs = spread(58*ms, 0).Microseconds()
	for range 40 {
		c.serve("home", 10, 58*ms)
		c.renew()
	}
	for range 20 {
		c.heldUntil(30 * ms)
	}
	const p99 = 58 * ms * 7 / 10
	knownbug.Shows(t, c.heldUntil(spread(p99, 0)) > p99*11/10, "the first reply after the fall is held past the new p99")
}

func TestARareCacheHitCostsOtherRequestsLittle(t *testing.T) {
	for hit, most := range map[time.Duration]int{ms: 0, 12 * ms: 7} {
		c := newTailClient()
		for range 40 {
			for range 10 {
				c.sized(20 * ms)
			}
			c.renew()
		}
		for range 20 {
			c.heldUntil(60 * ms)
		}
		c.heldUntil(hit)
		var cut int
		for range 30 {
			if c.heldUntil(60*ms) < 45*ms {
				cut++
			}
		}
		if cut > most {
			t.Errorf("one baseline of %v cut the next %d cutoffs", hit, cut)
		}
		c.heldUntil(ms)
		c.heldUntil(ms)
		if until := c.heldUntil(60 * ms); until > 16*ms {
			t.Errorf("after two quick baselines in a row, the cutoff is %v", until)
		}
	}
}
