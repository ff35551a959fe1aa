package sim

import (
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/lab/feed"
	"github.com/lanternfeed/ebb/lab/scenario"
)

// beginOther is begin for a request of another service, which offers no plan.
func (r *request) beginOther() {
	r.input = choose.Input{Endpoint: feed.Endpoint(r.other), Has: func(string) bool { return false }}
	r.decision = r.client.decide(&r.input, &r.seat)
	r.baseline.done = r.otherWaits
	if r.other.FeatureCost > 0 {
		r.run(scenario.StageFeature)
	} else {
		r.otherWaits(true)
	}
}

func (r *request) otherWaits(fetched bool) {
	if !fetched {
		r.stageEnded(false)
		return
	}
	c := r.client
	if r.other.FeatureCost > 0 {
		r.noteStore()
	}
	wait, fails := c.cell.trace.OtherFate(&r.Request)
	c.after(wait, func() {
		if fails {
			r.fail("failed for reasons of its own")
		}
		r.baselineDone = c.now
		r.settle()
	})
}
