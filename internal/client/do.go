package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
)

// Result is a reply, and how its request ended. ebb.Result documents the other fields.
type Result[T any] struct {
	Value  T
	Ending choose.Reason
	Plan   string
	Err    error
	Token  string

	Version string
}

// Do decides, runs baseline beside the chosen plan, and accounts for the ending. The input
// holds what the caller stated of the request, which arrived at the given time, or now if that is zero.
func Do[T any](ctx context.Context, c *Client, in choose.Input, arrived time.Time, baseline func(context.Context) (T, error), plans Plans[T]) (Result[T], error) {
	now := mono.Now()
	start := now
	if !arrived.IsZero() {
		start = now.Add(-max(0, time.Since(arrived)))
	}
	in.Deadline = deadline(ctx, in.Deadline, now.Sub(start))
	in.Has = func(plan string) bool { return plans.named(plan) != nil }
	in.Barred = c.script.Barred != nil && c.script.Barred(ctx)
	d := c.decide(now, &in)
	place.VetTime(&d, now.Sub(start))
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
	res.Value, err = baseline(c.watchReads(ctx, d.Terms, in.Endpoint))
	baselineDone := mono.Quick()
	c.meterCores(baselineDone, d.Terms, &in)
	replied, ending := baselineDone, d.Reason
	if extra != nil {
		if ending, res.Err = extra.await(baselineDone, err); ending == choose.Enhanced && extra.vetoed(baselineDone) {
			ending = choose.Failed
		} else if ending == choose.Enhanced {
			res.Value, res.Version = *extra.value, extra.attempt.versions.Name()
		}
		replied = mono.Quick()
		d, ending, res.Plan = extra.account(ending)
	}

	res.Ending = ending
	c.tally.add(d.About, ending, replied.Sub(baselineDone))
	c.noteTrouble(d.About, ending, res.Err)
	if err == nil { // A failure's time says nothing of baseline's tail, and it has no outcome.
		c.meter.Observe(&in, d, baselineDone.Sub(start), ending, replied.Sub(baselineDone))
		res.Token = c.issue(&d, in.User, ending)
	} else {
		c.meter.Failed(&in, d, ending)
	}
	return res, err
}

func (c *Client) decide(now mono.Time, in *choose.Input) (d choose.Decision) {
	if c.off.Load() {
		return choose.Decision{Reason: choose.Off}
	}
	c.route.want()
	if c.script.Decide != nil {
		d = c.script.Decide(new(*in)) // A copy, or every request's would be on the heap.
	} else {
		if !c.script.Unstalled {
			in.Stalls = processPulse.stalls.Load()
		}
		if d = c.chooser.Decide(now, in, rand.Uint64()); d.Plan != nil || d.Reason == choose.Starved {
			processPulse.want()
		}
	}
	c.vet(&d)
	return d
}

// vet withdraws a decision's plan if the client may not send it, or cannot.
func (c *Client) vet(d *choose.Decision) {
	if c.Off() {
		d.Plan, d.Book, d.Reason = nil, nil, choose.Off
	} else if c.script.Stub == nil {
		place.Vet(d, c.route.current.Load())
	}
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
