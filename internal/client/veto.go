package client

import (
	"context"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
)

// Veto is for a baseline that returns while its answer is still arriving. Do asks it before it serves
// a plan's result, and serves baseline if it returns true. It must return within the given time.
// The request is measured and given its token either way, as one with no plan would be.
type Veto func(within time.Duration) bool

type vetoKey struct{}

// WithVeto returns a context for Do.
func WithVeto(ctx context.Context, v Veto) context.Context {
	return context.WithValue(ctx, vetoKey{}, v)
}

// vetoed gives the request's Veto what is left of the hold. The race must have ended as Enhanced.
func (r *race[T]) vetoed(baselineDone mono.Time) bool {
	veto, ok := r.ctx.Value(vetoKey{}).(Veto)
	if !ok {
		return false
	}
	until := r.attempt.place.Doubt
	if wait := r.decision.Wait(baselineDone.Sub(r.start)); wait > 0 {
		until = min(until, baselineDone.Add(wait))
	}
	return veto(until.Sub(mono.Now()))
}
