package gate

import (
	"context"
	"runtime/debug"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/base/mono"
)

// A hold takes at most one part in holdParts of the job's time left, since later stages may be held too.
const holdParts = 4

// vet returns why the answer that the handler has just returned may lack something, or nil.
// A handler's first answers wait a little, off the core, for a call that it has returned without.
func (j *job) vet(ctx context.Context, handler extra.Code) error {
	if err := j.calls.Err(); err != nil {
		return err
	}
	if ctx.Err() == nil {
		// A call is among j.calls before it looks at these two. So it straggles, or it is seen here.
		j.answered.Store(&handler)
		j.cancel(nil)
		if err := j.calls.Err(); err != nil {
			return err
		}
		j.g.stragglers.Trial(handler, func() {
			j.leaveCore(func(now mono.Time) { j.g.sched.Returned(now, j.key) })
			j.g.sleep(min(extra.TrialHold, mono.Time(j.FinishBy).Sub(mono.Now())/holdParts))
		})
	}
	return j.g.stragglers.Vet(mono.Now(), handler)
}

// straggle notes that a call begins, which counts against the plan if the handler has answered without it.
// Work that was detached from the job may outlive it.
func (j *job) straggle(ctx context.Context) {
	if ctx.Err() == nil {
		return
	}
	handler := j.answered.Swap(nil)
	if handler == nil {
		return
	}
	if ban := j.g.stragglers.Note(mono.Now(), *handler); ban > 0 {
		j.g.cfg.Logger.Error("ebb gate: a handler began a call after it had returned, so its answers are withheld", "plan", j.Plan, "method", handler.Method, "for", ban, "stack", string(debug.Stack()))
	}
}
