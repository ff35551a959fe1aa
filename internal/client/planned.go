package client

import (
	"context"
	"sync/atomic"
)

type plannedKey struct{}

// WithPlanned returns a context in which Do sets planned when it starts a plan, or asks whether one could start. That is
// before baseline runs, however late the plan's goroutine does.
func WithPlanned(ctx context.Context, planned *atomic.Bool) context.Context {
	return context.WithValue(ctx, plannedKey{}, planned)
}

func notePlanned(ctx context.Context) {
	if planned, ok := ctx.Value(plannedKey{}).(*atomic.Bool); ok {
		planned.Store(true)
	}
}
