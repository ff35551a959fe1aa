package dispatch

import (
	"slices"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// hurry shortens an order whose reply is held for a limited time. It then goes ahead of the orders
// that have longer, or is dropped at once if it could not finish. Its jobs keep their deadlines at their gates.
func (c *Cell) hurry(o *order, until mono.Time) {
	sooner := o.cutoff.Sub(max(until, c.now))
	if sooner <= 0 || o.finished {
		return
	}
	o.cutoff, o.rank, o.hurried = o.cutoff.Add(-sooner), o.rank.Add(-sooner), o.hurried+sooner
	if o.switchAt != Never {
		if o.switchAt = o.switchAt.Add(-sooner); o.switchAt < c.now {
			o.switchAt = Never
		}
	}
	c.wakeBy(o, min(o.cutoff, o.switchAt))
	for _, p := range o.parts {
		p.finishBy = p.finishBy.Add(-sooner)
		p.startBy = min(p.startBy, p.finishBy.Add(-p.costAt(p.queuedAt).least))
		if p.rescueAt != Never {
			p.rescueAt = p.rescueAt.Add(-sooner)
		}
	}
	o.requeue()
	for _, p := range slices.Clone(o.parts) {
		if !o.over {
			c.attend(p)
		}
	}
	if !o.over && !o.tests && chanceOf(c.score(o)) < hopeless {
		c.drop(o)
	}
}
