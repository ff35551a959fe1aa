package ebb

import (
	"context"

	"github.com/lanternfeed/ebb/internal/client"
)

// Local runs, inside a plan, a stage whose pool is of the kind local. It waits for a core of this process
// that baseline does not need, and charges the stage for its time there. An error fails the plan.
//
// The work should compute on one goroutine, wait for nothing, and call Yield. Use Split around Local for more cores.
func Local[T any](ctx context.Context, stage string, work func(context.Context) (T, error)) (value T, err error) {
	err = client.Local(ctx, stage, func(ctx context.Context) (err error) {
		value, err = work(ctx)
		return err
	})
	return value, err
}

// Yield pauses the work of Local while other goroutines need its core. Call it about every 100 microseconds,
// and return its error, which says that the result is no longer wanted. Outside Local it does nothing.
func Yield(ctx context.Context) error { return client.Yield(ctx) }
