package dispatch

import (
	"github.com/lanternfeed/ebb/internal/base/mono"
)

// callers is who has lately called a plan's stages. Each time is when that is forgotten.
type callers struct {
	plan [maxStages]mono.Time
	// handler is for any stage that draws on a cap with a price.
	handler mono.Time
}

// noteCalls learns from a part. Only a handler's orders have begun when they arrive.
func (c *Cell) noteCalls(p *part) {
	o, until := p.order, c.now.Add(callersMemory)
	known := &c.odds.of(o.Plan).callers
	for _, step := range p.Steps {
		if !o.Begun {
			known.plan[step.Stage] = until
		} else if o.Stages[step.Stage].Scarce {
			known.handler = until
		}
	}
}

// mayCopy reports whether a part's present step may be on two hosts at once. Work on a cap with a price may not,
// and nor may a handler that forwards to it. Any handler may do so, if the plan does not call such a stage itself.
func (c *Cell) mayCopy(p *part) bool {
	o := p.order
	known := &c.odds.of(o.Plan).callers
	for i, st := range o.Stages {
		if st.Scarce && (i == int(p.step().Stage) || c.now >= known.plan[i]) {
			return false
		}
	}
	return c.now >= known.handler
}
