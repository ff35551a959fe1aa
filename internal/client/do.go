package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/lanternfeed/ebb/internal/base/failure"
	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/base/pulse"
	"github.com/lanternfeed/ebb/internal/base/spelling"
	"github.com/lanternfeed/ebb/internal/base/virtual"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/place"
	"github.com/lanternfeed/ebb/internal/client/room"
)

// Result is a reply, and how its request ended. ebb.Result documents the other fields.
type Result[T any] struct {
	Value  T
	Ending choose.Reason
	Plan   string
	Err    error
	Token  string

	Version     string
	Explanation Explanation
}

// Do decides, runs baseline beside the chosen plan, and accounts for the ending. The input
// holds what the caller stated of the request, which arrived at the given time, or now if that is zero.
func Do[T any](ctx context.Context, c *Client, in choose.Input, arrived time.Time, baseline func(context.Context) (T, error), plans Plans[T]) (Result[T], error) {
	now := mono.Now()
	start := now
	if !arrived.IsZero() {
		start = now.Add(-max(0, time.Since(arrived)))
	}
	in.User = spelling.Integer(in.User) // Or a user whose id has passed through a float would escape the holdout.
	in.Deadline = deadline(ctx, in.Deadline, now.Sub(start))
	in.Has = func(plan string) bool { return plans.named(plan) != nil }
	in.Barred = c.script.Barred != nil && c.script.Barred(ctx)
	remote, _ := ctx.(*Remote)
	process := remote.process()
	seat := visit{client: c}
	var reply Reply
	var d choose.Decision
	if remote != nil {
		seat.Seat = remote.Seat
		seat.tell(ctx, &in, now.Sub(start))
	} else {
		seat.begin(ctx, &in, now, start, arrived, c.script.Decide == nil)
		defer func() { seat.end(ctx, reply.Held, d.Cutoff > 0 || d.Terms != nil) }()
	}
	d = c.decide(now, &in, process)
	place.VetTime(&d, now.Sub(start))
	if remote == nil && (d.Plan != nil || d.Book != nil || d.Reason == choose.Crowded) {
		if c.room.want(now); !seat.seated { // The room may have other ideas.
			c.room.passed()
			seat.begin(ctx, &in, now, start, arrived, false)
			d = c.decide(now, &in, process)
			place.VetTime(&d, now.Sub(start))
		}
	}
	if c.script.Decided != nil {
		c.script.Decided(ctx, d.Cutoff)
	}

	var res Result[T]
	var extra *race[T]
	if d.Plan != nil || d.Book != nil {
		pulse.Await()
		defer pulse.Awaited()
		extra = startRace(ctx, c, &in, &d, start, plans)
		extra.place = seat.Place
		defer extra.end()
	}

	var err error
	if isWatched(&d) {
		res.Value, err = watched(ctx, c, in.MeasuredAs(), baseline)
	} else {
		res.Value, err = baseline(ctx)
	}
	if remote != nil && extra != nil {
		extra.awaitRemote(remote)
	}
	baselineDone := mono.Quick()
	if err != nil {
		seat.check(ctx, baselineDone, room.EndedBaseline)
	} else {
		seat.check(ctx, baselineDone, room.DuringBaseline)
	}
	c.meterCores(baselineDone, d.Terms, &in, process)
	replied, ending := baselineDone, d.Reason
	if extra != nil {
		if ending, res.Err = extra.await(baselineDone, err); ending == choose.Enhanced && extra.vetoed(baselineDone) {
			ending = choose.Failed
		} else if ending == choose.Enhanced {
			res.Value, res.Version = *extra.value, extra.attempt.versions.Name()
		}
		replied, res.Err = mono.Quick(), failure.Contained(res.Err)
		seat.check(ctx, replied, room.DuringHold)
		d, ending, res.Plan = extra.account(ending)
		d.Assignment.Served = res.Version
	}

	why := extra.explain(&d, in.Endpoint)
	reply = Reply{Took: baselineDone.Sub(start), Held: replied.Sub(baselineDone), BaselineFailed: err != nil}
	if remote != nil {
		reply, ending = c.settle(remote, &d, &in, Verdict{Ending: ending, Plan: res.Plan, Err: res.Err, Version: res.Version, Explanation: why})
	} else if err == nil {
		reply.Token = c.sign(&d, in.User, ending)
	}

	res.Ending = ending
	if why.Baseline, why.Held = reply.Took, reply.Held; d.Terms != nil && c.script.Decide == nil { // Users' tests, which have no cluster, compare whole results.
		res.Explanation = why
	}
	c.tally.add(d.About, ending, reply.Held)
	c.noteTrouble(d.About, ending, res.Err)
	switch {
	case reply.Lost:
	case reply.BaselineFailed: // A failure's time says nothing of baseline's tail, and it has no outcome.
		c.meter.Failed(&in, d, ending)
	default:
		c.meter.Observe(&in, d, max(reply.Took-seat.HeldSinceStart, 0), ending, reply.Held) // Or the cutoff would feed on its own holds.
		// With no notice, only the tokens that get an outcome would be counted, and value would be inflated.
		if reply.Token != "" && c.session.Assigned(reply.Token) {
			res.Token = reply.Token
		}
	}
	c.route.report(c.meter.ForDispatcher(replied))
	return res, err
}

func (c *Client) decide(now mono.Time, in *choose.Input, process *Process) (d choose.Decision) {
	if c.off.Load() {
		return choose.Decision{Reason: choose.Off}
	}
	c.route.want()
	if c.script.Decide != nil {
		d = c.script.Decide(new(*in)) // A copy, or every request's would be on the heap.
	} else {
		if !c.script.Unstalled && !virtual.Calm() {
			in.Stalls = process.stalls.Load()
		}
		if d = c.chooser.Decide(now, in, rand.Uint64()); d.Plan != nil {
			pulse.Plan()
		} else if d.Reason == choose.Starved {
			pulse.Want()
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
		place.Vet(mono.Quick(), d, c.route.current.Load())
	}
}

// sign returns the token for a reply, which may carry it only if the ledger is told.
func (c *Client) sign(d *choose.Decision, user string, ending choose.Reason) string {
	if d.Assignment.SampleRate == 0 {
		return ""
	}
	signer := c.session.Signer()
	if signer == nil {
		return ""
	}
	d.Assignment.Delivered = ending == choose.Enhanced
	return signer.Issue(d.Assignment, user)
}
