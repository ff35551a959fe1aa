package client

import (
	"context"
	"strings"
	"time"

	"github.com/lanternfeed/ebb/internal/base/mono"
	"github.com/lanternfeed/ebb/internal/client/choose"
	"github.com/lanternfeed/ebb/internal/client/room"
)

// Remote is a context for Do, for a request that another process serves. That process runs baseline and holds
// its reply itself, and may stop waiting at any moment. So Do tells it what to serve as early as it can, and
// accounts for what the process says it did. Do's baseline must return at once.
type Remote struct {
	context.Context
	Process *Process
	// BaselineDone is closed when baseline has ended.
	BaselineDone <-chan struct{}
	// Hold is told of each attempt before its plan starts, and once more if the dispatcher shortens it. It must not block.
	Hold func(Hold)
	// Settle is told what to serve, and waits for the reply. tail is the longest cutoff that the endpoint could have, or zero.
	Settle func(v Verdict, tail time.Duration) Reply
	// Starved says that Do is not given all of the request's plans, since the process has no CPU for some.
	Starved bool
	// Seat is the request's, in the Process's Room.
	Seat room.Seat
}

// Hold says how long a reply may wait for its Verdict, and what it carries if none comes.
type Hold struct {
	// Cutoff counts from the request's start. MaxWait, unless zero, counts from baseline's end.
	Cutoff, MaxWait time.Duration
	Plan, Token     string
	Chance          float64
}

// Verdict is a Result whose value is in the other process.
type Verdict = Result[struct{}]

// Reply is how a request was served.
type Reply struct {
	// Lost means that its process has gone, and the rest is not known.
	Lost                     bool
	Enhanced, BaselineFailed bool
	Took, Held               time.Duration
	Token                    string
	// Reads are those of a remote baseline.
	Reads Reads
}

// announceLocked tells a remote request of the attempt that has just begun.
func (r *race[T]) announceLocked(a *attempt) {
	remote, ok := r.ctx.(*Remote)
	if !ok {
		return
	}
	d, _, plan := r.account(choose.Late)
	h := Hold{Cutoff: a.place.Cutoff.Sub(r.start), MaxWait: d.MaxWait, Plan: plan, Chance: d.Assignment.Probability, Token: r.client.signAhead(&d, r.in.User, choose.Late)}
	if remote.Hold(h); a.admitted == nil {
		return
	}
	a.step(func(mono.Time) {
		a.hold = func(cutShort time.Duration) {
			shorter := h
			shorter.Cutoff -= cutShort
			remote.Hold(shorter)
		}
		a.shortenHoldLocked() // The dispatcher may have answered already.
	})
}

// shortenHoldLocked passes on the end of the dispatcher's lease, so that a remote plan ends then even if this process is paused.
func (a *attempt) shortenHoldLocked() {
	if a.hold != nil && a.cutShort > 0 && a.ending == choose.Chosen {
		a.hold(a.cutShort)
	}
}

// awaitRemote returns when baseline has ended, or the last attempt has. A verdict need not wait for baseline.
func (r *race[T]) awaitRemote(remote *Remote) {
	r.mu.Lock()
	a := r.attempt
	r.mu.Unlock()
	for ended := (*attempt)(nil); a != nil && a != ended; a, ended = r.follow(a, true), a {
		select {
		case <-remote.BaselineDone:
			return
		case <-a.ctx.Done():
			_, _ = a.end()
		}
	}
}

// settle has the other process reply, and returns that reply and how the request ended there.
func (c *Client) settle(remote *Remote, d *choose.Decision, in *choose.Input, v Verdict) (Reply, choose.Reason) {
	if remote.Starved && v.Ending == choose.NoPlan {
		v.Ending = choose.Starved
	}
	v.Token = c.signAhead(d, in.User, v.Ending)
	cutoff, safe := d.Terms.Cutoffs(in.Endpoint)
	reply := remote.Settle(v, max(cutoff, safe))
	if isWatched(d) {
		c.meterReads(in.MeasuredAs(), reply.Reads)
	}
	switch {
	case reply.BaselineFailed && v.Plan != "":
		return reply, choose.Failed
	case v.Ending == choose.Enhanced && !reply.Enhanced:
		return reply, choose.Late
	}
	return reply, v.Ending
}

// signAhead returns a token before the ledger can be told of it, unless there is no room for that notice.
func (c *Client) signAhead(d *choose.Decision, user string, ending choose.Reason) string {
	if !c.session.CanAssign() {
		return ""
	}
	return c.sign(d, user, ending)
}

// TrailOf returns the Queued and Hosts of the context's plan, as they stand.
func TrailOf(ctx context.Context) (e Explanation) {
	a := scopeOf(ctx).attempt
	a.step(func(mono.Time) { e.Queued, e.Hosts = a.trail.queued, strings.Join(a.trail.hosts, ",") })
	return e
}

// ShardOf returns which of a FanOut's parts the context is for, and how many there are.
func ShardOf(ctx context.Context) (part, parts int) {
	s := scopeOf(ctx)
	return int(s.shard), len(s.attempt.place.Shards)
}
