package ebb

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/choose"
	"github.com/lanternfeed/ebb/internal/mono"
	"github.com/lanternfeed/ebb/internal/place"
)

// Do runs baseline on the caller's goroutine, and at most one plan beside it.
//
// It returns when baseline is done and the plan has finished, failed or reached
// the cutoff, which is under baseline's own p99. The error is only ever
// baseline's, and a panic in a plan is contained.
func Do[T any](ctx context.Context, c *Client, req Request, baseline func(context.Context) (T, error), plans Plans[T]) (Result[T], error) {
	if c == nil {
		value, err := baseline(ctx)
		return Result[T]{Value: value, Label: Baseline, Reason: Reason(choose.Off.String())}, err
	}
	now := mono.Now()
	start := now
	if !req.Start.IsZero() {
		start = now.Add(-max(0, time.Since(req.Start)))
	}
	in := choose.Input{
		Endpoint: req.Endpoint, Segment: req.Segment, Shard: req.Shard, User: req.User, Size: req.Size,
		Deadline: deadline(ctx, req.Deadline, now.Sub(start)), Hints: req.Hints, Exclude: req.Exclude,
		Has: func(plan string) bool { return plans.named(plan) != nil },
	}
	in.Barred = c.script.Barred != nil && c.script.Barred(ctx)
	d := c.decide(now, &in)
	if c.script.Decided != nil {
		c.script.Decided(ctx, d.Cutoff)
	}

	var res Result[T]
	var extra *race[T]
	if d.Plan != nil || d.Book != nil {
		extra = startRace(ctx, c, &in, &d, start, plans)
		defer extra.end()
	}

	var err error
	res.Value, err = baseline(ctx)
	baselineDone := mono.Quick()
	replied, ending := baselineDone, d.Reason
	if extra != nil {
		if ending, res.Err = extra.await(err); ending == choose.Enhanced {
			res.Value = *extra.value
		}
		if replied, d = mono.Quick(), extra.decision; d.Plan != nil {
			res.Plan = d.Plan.Name
		}
	}

	res.Label, res.Reason = labelOf(ending), Reason(ending.String())
	c.tally.add(d.About, ending, replied.Sub(baselineDone))
	c.noteTrouble(d.About, ending, res.Err)
	if err == nil { // A failure's time says nothing of baseline's tail, and it has no outcome.
		c.meter.Observe(&in, d, baselineDone.Sub(start), ending, replied.Sub(baselineDone))
		res.Token = c.issue(&d, req.User, ending)
	}
	return res, err
}

// leastReturnTrip covers a round trip between zones, for a caller in a great hurry.
const leastReturnTrip = 10 * time.Millisecond

// deadline is how long after the request's start a plan's result is of use, or 0 for no limit.
//
// The context's deadline is when a caller gives up, at a distance that nothing here shows.
// The reply needs a whole round trip, since a gRPC timeout starts again on arrival. So half
// of the time is left for it: a caller further away than that has little room for baseline.
func deadline(ctx context.Context, stated, elapsed time.Duration) time.Duration {
	at, ok := ctx.Deadline()
	if !ok {
		return stated
	}
	allowed := elapsed + time.Until(at)
	left := max(1, allowed-max(allowed/2, leastReturnTrip))
	if stated == 0 {
		return left
	}
	return min(stated, left)
}

func (c *Client) decide(now mono.Time, in *choose.Input) (d choose.Decision) {
	if c.off.Load() {
		return choose.Decision{Reason: choose.Off}
	}
	c.route.want()
	if c.script.Decide != nil {
		d = c.script.Decide(new(*in)) // A copy, or every request's would be on the heap.
	} else {
		d = c.chooser.Decide(now, in, rand.Uint64())
	}
	if c.script.Stub == nil {
		place.Vet(&d, c.route.current.Load())
	}
	return d
}

// issue returns the reply's token, and tells the ledger that it exists.
func (c *Client) issue(d *choose.Decision, user string, ending choose.Reason) string {
	if d.Assignment.SampleRate == 0 {
		return ""
	}
	signer := c.session.Signer()
	if signer == nil {
		return ""
	}
	d.Assignment.Delivered = ending == choose.Enhanced
	// With no notice, only the tokens that get an outcome would be counted, and value would be inflated.
	if token := signer.Issue(d.Assignment, user); token != "" && c.session.Assigned(token) {
		return token
	}
	return ""
}
