// Package extra marks a context as extra work, so that the mark follows the
// work from a plan to a gate and on to the next tier.
package extra

import (
	"context"
	"sync/atomic"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/served"
)

// Mark is what the next tier needs to know about the work.
type Mark struct {
	Plan string
	// Zone is that of the front end that has the request.
	Zone string
	// Priority is the plan's value per millisecond of CPU.
	Priority float64
	// Units is the request's size, times the share of it that this work is.
	Units    float64
	FinishBy mono.Time
	// Work hears of the calls that are made with the context. It may be nil.
	Work Work
	// Shared, in a plan, is true until the request's baseline has returned, which may be waiting for the same computation.
	Shared *atomic.Bool
	// Strays, in a gate's job, counts work that outlives the job's handler. A stop waits for it too.
	Strays *Strays
	// Served collects the versions of the models that answer the work's calls. It may be nil.
	Served *served.Log
	// Tether is for Trespass. Without one, every call on a baseline connection is refused.
	Tether *Tether
}

type key struct{}

// With returns ctx marked as extra work.
func With(ctx context.Context, m Mark) context.Context { return context.WithValue(ctx, key{}, m) }

// From returns ctx's mark, if it has one.
func From(ctx context.Context) (Mark, bool) {
	m, ok := ctx.Value(key{}).(Mark)
	return m, ok
}
