package dispatch

import (
	"math"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// odds is what the cell has learned of each plan.
type odds map[string]*record

// record counts how admitted orders ended, in classes of their score. The counts fade,
// so a class that is no longer admitted returns to the prior and is tried again.
type record struct {
	classes [scoreClasses]class
	// usual is the mean logarithm of orders' priorities.
	usual float64
	seen  bool

	callers callers
	tests   tests
}

type class struct {
	finished, ended float64
	at              mono.Time
}

// bet is the chance that an order was admitted on.
type bet struct {
	chance float64
	class  *class // nil once settled
}

func (d odds) of(plan string) *record {
	if d[plan] == nil {
		if len(d) >= maxPlans {
			clear(d)
		}
		d[plan] = &record{}
	}
	return d[plan]
}

func (d odds) bet(now mono.Time, plan string, score float64) bet {
	k := &d.of(plan).classes[int(within(scoreClasses/2+score/scoreStep, 0, scoreClasses-1))]
	keep := math.Exp(-now.Sub(k.at).Seconds() / oddsMemory.Seconds())
	k.finished, k.ended, k.at = k.finished*keep, k.ended*keep, now
	return bet{(k.finished + chanceOf(score)*oddsPrior) / (k.ended + oddsPrior), k}
}

// settle counts how an order ended, once.
func (c *Cell) settle(o *order, finished bool) {
	if finished {
		o.finished = true
		if o.deliver(); o.tests {
			c.odds.of(o.Plan).tests = tests{next: c.now}
		}
	}
	k := o.bet.class
	if o.bet.class = nil; k == nil || o.taken == 0 {
		return
	}
	if k.ended++; finished {
		k.finished++
	}
}

// edge is the logarithm of an order's priority over the usual one of its plan, from -1 to 1.
func (d odds) edge(o *order) float64 {
	r, x := d.of(o.Plan), math.Log(max(o.priority, 1/maxPriority))
	if !r.seen {
		r.usual, r.seen = x, true
	}
	edge := within(x-r.usual, -1, 1)
	r.usual += edge * usualGain
	return edge
}
