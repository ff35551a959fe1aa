package ebb

import (
	"context"

	"github.com/lanternfeed/ebb/internal/client"
)

// Split runs a plan's work as parts at once, and returns their results in order.
// Ebb picks the number of parts, from 1 to most, to fit the time left. A call to
// a Stage from a part counts as that part's share of the stage. If any part
// fails, so does the plan.
func Split[P any](ctx context.Context, most int, part func(ctx context.Context, part, parts int) (P, error)) ([]P, error) {
	return client.Split(ctx, most, part)
}

// SplitStage is Split for the calls of one stage, and picks the number of parts that suits it alone.
// Use it before and after a FanOut, so that each shard gets one call and not one from every part.
func SplitStage[P any](ctx context.Context, stage string, most int, part func(ctx context.Context, part, parts int) (P, error)) ([]P, error) {
	return client.SplitStage(ctx, stage, most, part)
}

// FanOut runs part for each of Request.Shards at once, and returns their results in that order. In a
// part, calls to a stage with "fan_out: all" go to the part's shard. If any part fails, so does the plan.
func FanOut[P any](ctx context.Context, part func(ctx context.Context, shard string) (P, error)) ([]P, error) {
	return client.FanOut(ctx, part)
}
