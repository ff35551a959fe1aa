package client

import (
	"context"
	"runtime/debug"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
)

// straggle notes that a call begins, which counts against the plan if that has returned its result.
func (a *attempt) straggle() {
	if a.returned.Load() == 0 || a.straggled.Swap(true) {
		return
	}
	c := a.client
	if ban := c.stragglers.Note(mono.Now(), a.code); ban > 0 {
		go c.log.Error("ebb: a plan began a call after it had returned, so its results are withheld", "plan", a.code.Plan, "for", ban, "stack", string(debug.Stack()))
	}
}

// watch holds one of a plan's first results a little, within the limits of any hold. So a plan
// that always returns without a call is found out before it is served.
func (r *race[T]) watch(hold context.Context, a *attempt) {
	returned := mono.Time(a.returned.Load())
	// The front's plans are its own, and its veto needs the time.
	if returned == 0 || r.ctx.Value(vetoKey{}) != nil {
		return
	}
	r.client.stragglers.Trial(a.code, func() {
		wait.Sleep(hold, min(returned.Add(extra.TrialHold), a.place.Doubt).Sub(mono.Now()))
	})
}
