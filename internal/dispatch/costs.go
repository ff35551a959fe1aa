package dispatch

import (
	"math"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/cost"
	pb "github.com/lanternfeed/ebb/proto/ebb/v1"
)

// callKind is the calls of one stage on one pool's hosts.
type callKind struct{ pool, plan, stage string }

// callCost is what the cell has learned of them. Each host's pace multiplies it.
type callCost struct {
	model   cost.Model
	latest  cost.Samples
	learned mono.Time
	// quick is the share of its expected time in which a call ends with the chance worthTrying.
	quick float64
	// share is the mean of a request's that one call has.
	share float64
}

// estimate is a call's mean time, and the least that it is worth starting with.
type estimate struct {
	mean, least time.Duration
	of          *callCost
}

// costOf returns nil for a nil site.
func (c *Cell) costOf(s *site, plan, stage string) *callCost {
	if s == nil {
		return nil
	}
	kind := callKind{s.pool, plan, stage}
	k := c.costs[kind]
	if k == nil {
		if len(c.costs) >= maxCallKinds {
			clear(c.costs)
		}
		k = &callCost{quick: 1, share: 1}
		c.costs[kind] = k
	}
	return k
}

// expect takes the cost that the order states for a unit of size, which stands until there are samples. k may be nil.
func (k *callCost) expect(stated time.Duration, units float64) estimate {
	if k == nil || !k.model.Known() {
		mean := scale(stated, units)
		return estimate{mean, mean, k}
	}
	mean := scale(time.Second, k.model.Curve(stated.Seconds()).At(units))
	return estimate{mean, scale(mean, k.quick), k}
}

// whole is the cost of all of a request's calls, if it is split as usual.
func (k *callCost) whole(stated time.Duration, size float64) time.Duration {
	if k == nil {
		return scale(stated, size)
	}
	return scale(k.expect(stated, size*k.share).mean, 1/k.share)
}

// learnCost takes a call that a host was expected to run at the pace of 1.
func (c *Cell) learnCost(h *Host, e estimate, units float64, took time.Duration) {
	k := e.of
	if k.model.Known() {
		if float64(took) < float64(e.mean)*k.quick*h.paceAt(c.now) {
			k.quick *= math.Exp(quickStep * (worthTrying - 1))
		} else {
			k.quick *= math.Exp(quickStep * worthTrying)
		}
		k.quick = within(k.quick, 1/maxPace, 1)
		// Where calls differ much by themselves, one says little of its host.
		h.learnPace(c.now, took, e.mean, paceGain*k.quick*k.quick)
	}
	if k.latest.Add(units, 1, took); c.now.Sub(k.learned) >= learnEvery {
		k.model.Learn(c.now.Sub(k.learned), &k.latest)
		k.latest.Clear()
		k.learned = c.now
	}
}

// hearUnfinished learns from jobs that had no result. Those are the slow ones, so without them a cost that is too low would stay so.
func (c *Cell) hearUnfinished(h *Host, jobs []*pb.Unfinished) {
	for _, j := range jobs {
		if k := c.costs[callKind{h.Pool, j.Plan, j.Stage}]; k != nil && j.Units > 0 && j.Units < maxNumber {
			c.learnCost(h, k.expect(maxWindow, j.Units), j.Units, window(j.WholeNs))
		}
	}
}

// tests is when one of a plan's orders may next run though it is not expected to finish. Only work that
// runs can show that its cost is too high. Tests grow rare while they fail, and only take hosts that are idle.
type tests struct {
	next mono.Time // zero until an order has been refused
	gap  time.Duration
}

// testDue is for an order that is about to be refused for its cost.
func (c *Cell) testDue(o *order) bool {
	t := &c.odds.of(o.Plan).tests
	if t.next == 0 {
		t.next = c.now.Add(firstTestGap)
	}
	// One with little of its time left would show nothing.
	return c.now >= t.next && 2*o.cutoff.Sub(c.now) > o.cutoff.Sub(mono.Time(o.Sent))
}

// test lets an order run as if it cost nothing. A held-out one gets the same answer, and leaves the turn to another.
func (c *Cell) test(o *order) {
	if o.tests = true; o.AskOnly {
		return
	}
	t := &c.odds.of(o.Plan).tests
	t.gap = min(max(2*t.gap, firstTestGap), lastTestGap)
	t.next = c.now.Add(t.gap)
	for i := range o.stages {
		o.stages[i].fixedAfter, o.stages[i].dividedAfter = 0, 0
	}
}
