package client

import (
	"context"
	"runtime/debug"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/wait"
	"github.com/lanternfeed/ebb/internal/client/choose"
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
	if a.alone != nil {
		a.awaitAlone(hold)
	}
}

// offspringOf is called on the plan's goroutine. It is nil unless that is followed, which the front's and the agent's plans need not be.
func (r *race[T]) offspringOf(ctx context.Context, a *attempt) *extra.Offspring {
	if _, remote := r.ctx.(*Remote); remote || r.ctx.Value(vetoKey{}) != nil {
		return nil
	}
	offspring := r.client.stragglers.Follow(ctx, a.code)
	if offspring != nil {
		a.alone = make(chan struct{})
	}
	return offspring
}

// awaitOffspring does so on a goroutine of its own, so that the plan gives back its turns at once.
func (a *attempt) awaitOffspring(offspring *extra.Offspring) {
	if offspring != nil && a.returned.Load() != 0 {
		go func() {
			defer close(a.alone)
			offspring.Await()
		}()
	}
}

// awaitAlone gives the result up if the reply must leave while one of the plan's goroutines may yet call.
func (a *attempt) awaitAlone(hold context.Context) {
	hold, cancel := context.WithTimeout(hold, a.place.Doubt.Sub(mono.Now()))
	defer cancel()
	select {
	case <-a.alone:
	case <-hold.Done():
	}
	select {
	case <-a.alone:
	default:
		a.step(func(mono.Time) {
			if a.ending == choose.Enhanced {
				a.ending = choose.Late
			}
		})
	}
}
