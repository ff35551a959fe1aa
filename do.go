package ebb

import (
	"context"

	"github.com/lanternfeed/ebb/internal/base/extra"
	"github.com/lanternfeed/ebb/internal/client"
	"github.com/lanternfeed/ebb/internal/client/choose"
)

// Do runs baseline on the caller's goroutine, and at most one plan at a time beside it.
//
// It returns when baseline is done and the plan has finished, failed or reached
// the cutoff, which is under baseline's own p99. The error is only ever
// baseline's, and a panic in a plan is contained.
//
// Inside extra work, as in a handler that serves both kinds, it runs baseline only.
func Do[T any](ctx context.Context, c *Client, req Request, baseline func(context.Context) (T, error), plans Plans[T]) (Result[T], error) {
	switch _, inExtraWork := extra.From(ctx); {
	case c == nil:
		return alone(ctx, baseline, choose.Off)
	case inExtraWork: // Its times would pass for baseline's, and raise the cutoff of real requests.
		return alone(ctx, baseline, choose.Excluded)
	}
	res, err := client.Do(ctx, c.core, choose.Input{
		Endpoint: req.Endpoint, Segment: req.Segment, Shard: req.Shard, Shards: req.Shards, User: req.User, Size: req.Size,
		Deadline: req.Deadline, Hints: req.Hints, Features: req.Features, Exclude: req.Exclude,
	}, req.Start, baseline, client.Plans[T](plans))
	return Result[T]{
		Value: res.Value, Label: labelOf(res.Ending), Plan: res.Plan, Reason: Reason(res.Ending.String()), Err: res.Err, Token: res.Token, Version: res.Version,
		Explanation: Explanation(res.Explanation),
	}, err
}

// alone runs baseline, and measures nothing.
func alone[T any](ctx context.Context, baseline func(context.Context) (T, error), why choose.Reason) (Result[T], error) {
	value, err := baseline(ctx)
	return Result[T]{Value: value, Label: Baseline, Reason: Reason(why.String())}, err
}
